# OP2: `restore` omitted the pending committee

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRestoreStoresThePendingCommittee` (`internal/home/restore`)

`operator/restore_omits_pending_committee`: the restored network halted at its next handover.

**Cause.** `restore` stored only the committees that an append requires, and validators ask only each other for a pending one.

**Fix.** It fetches the pending committee of the newest round from any URL, also without a new round, and fails without it.
