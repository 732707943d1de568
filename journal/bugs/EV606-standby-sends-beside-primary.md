# EV606: A standby paid for updates beside a healthy primary

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestStandbySendsNothingWhileThePrimaryFollowsAMovingMarket` (`relay/internal/relayer`)

**Symptom.** In a moving market it sent one update per `--standby-delay` (`contracts/standby_sends_beside_healthy_primary`).

**Cause.** One timer ran for as long as anything was due.

**Fix.** Each action names its causes, such as a pair with its stored time, and each cause has its own timer.

**Cost.** None.
