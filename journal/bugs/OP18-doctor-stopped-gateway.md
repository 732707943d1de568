# OP18: `doctor` reports a stopped gateway as running if another node has its port

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestGatewayIsNotRunningIfAnotherNodeAnswersOnItsPort` (`internal/cli/doctor`)

In `operator/doctor_passes_stopped_gateway`, `doctor` trusted whatever answered. It now also requires the lock of the data directory to be held. It probes that lock only if the port answers, so it cannot make a healthy start fail.
