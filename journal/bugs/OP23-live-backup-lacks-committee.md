# OP23: a backup that overlapped a handover did not start

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLostCommitteeOfTheNewestRoundIsTakenFromTheApprovals` (`internal/node`)

`operator/live_backup_lacks_committee`: every validator waited for a committee that no peer had.

**Cause.** The copy took `committees/` before the change and `rounds/` after it. The bootstrap asked only peers, although the home's
approvals held the document.

**Fix.** The bootstrap first stores the approved documents. The manual now orders the copy, which covers a home without approvals.
