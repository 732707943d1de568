# SO271: an earlier wide book still hides a fall

- **State:** fixed. A fall of the ask widens the frozen books.
- **Found by:** an independent tester (a model)
- **Test:** `TestOverlappingWideBookHidesNoFall`

**Symptom.** 100 for 85 (S4). At the last order of two books at 99.99/100.01, the right one was 60/99.995, or had gone from 60/99.9 to 60/100.05.

**Cause.** The fix of SO250 tests whether the recorded book contained their midpoint. It ignores their spread, and that a recorded side may be 20 bps off.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
