# SO104: after a crash, frozen vendors continue a rate

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCrashRestoresNoFrozenRate` (`internal/feed`)

The check that requires orders since a crash refused the rate for too few vendors. That outcome starts a continuation, which skipped all final checks: 1 for 0.9. A continued rate now passes them.
