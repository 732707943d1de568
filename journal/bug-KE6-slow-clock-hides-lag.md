# KE6: a slow clock hides the lag of two streams

- **State:** partly fixed. A lag from the start stays hidden if no current vendor has timestamps.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestRecoveryOfALateStreamHidesNoLaterLag`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Timestamps that stepped ahead were ignored, although a recovery looks the same. They now count, which widens KE21. A supporter is also dated by the clock of the dissenter; that rule has no test of its own.

A test required no delay after a vendor's clock had been 15 s ahead, which is this input. It is now `TestOnlyAVendorClockThatWasAheadLeavesADelay`, and requires that delay.
