# OP608: one damaged orphan file hid the others

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestDamagedOrphanHidesNoOther` (`internal/store`)

**Symptom.** After one inverted byte in one of 40 orphans, `/v1/orphans` answered 503, and no orphan could be exported.

**Cause.** The list ended at the first unreadable file.

**Fix.** The list omits a damaged file, and logs it once. A request for that orphan's hash still fails, and `last_orphan_round` still counts it.

**Cost.** None.
