# SO251: a flicker evicted a narrow dissent

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickeringSpreadEvictsNoNarrowDissent` (`internal/feed`)

**Symptom.** Frozen books gave 100 for 99.35. The fix of SO237 caused it.

**Cause and fix.** The path of midpoints has a resolution of 20 bps, which its comparison now subtracts from the tolerance.
