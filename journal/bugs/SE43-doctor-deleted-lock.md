# SE43: `doctor` fails a healthy gateway whose lock file was deleted

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`)

`doctor_misses_gateway_without_lock` showed a regression of the fix for OP18, which probed only the lock file. It now probes the lock of the directory too.
