# KE6: a slow clock hides the lag of two streams

- **State:** partly fixed. A lag from the start stays hidden if no current vendor has timestamps.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestRecoveryOfALateStreamHidesNoLaterLag`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Timestamps that stepped ahead were ignored, although a recovery looks the same. They now count, which widens KE21. A supporter is also dated by the clock of the dissenter; that rule has no test of its own.

A vendor's clock that has been 15 s ahead gives the same input, which `TestLagThatEqualsTheErrorOfTheLocalClockIsMeasuredAfterARecovery` shows. Its false delay is an expected failure of KE21.

**Same input as the rest:** a right local clock, two current streams, and a third vendor without timestamps that turns wrong.

**Failed attempt.** The design review required orders 30 s after each dissent. That priced 90% of a dispersed crash with three vendors and 68% with six sources, instead of 99.9%.
