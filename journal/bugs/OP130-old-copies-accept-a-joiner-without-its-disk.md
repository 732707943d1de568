# OP130: old copies accepted a pending member without its disk

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPossibleBackupWaitsForAPendingMemberWithLostVotes` (`internal/protocol/recovery`)

**How it showed.** `votes/old_copies_accept_joiner_without_disk`: four old copies waited for a pending member that held the later rounds. It started before its volume was mounted, or during a read error, and the chain forked within 1.4 s.

**Cause.** The fix of [OP122](OP122-old-copies-ignore-new-members.md) reused the override's rule, which accepts an answer with lost votes at the same height.

**Fix.** A possible backup needs an answer from an intact disk, from a pending member as from a current one.

**Cost.** Undeclared copies on a third of the weight also wait for a pending member that has lost its votes, until the move is declared.
