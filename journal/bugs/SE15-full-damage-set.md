# SE15: one long run of damage hid all later damage

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOldDamageHidesNoNewDamage` (`internal/store`)

Shown by `serving/full_damage_set_blocks_repair`.

**Cause.** Each round of the run took one of the damage set's 1,024 entries.

**Fix.** The set holds 1,024 ranges, and drops the oldest first. Rounds that become readable again leave it without a repair.
