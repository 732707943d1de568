# CO222: moved members waited for a retired member of a past pending change

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHostMoveDoesNotWaitForTheMembersOfAPastPendingChange` (`internal/protocol/replica`)

**Symptom.** Three of four validators started with copies of their current logs, and a history backup from a pending change. They caught up, and waited without a timeout for a member that a later change had removed.

**Cause.** The fix of OP122 set the list of pending members, and nothing cleared it.

**Fix.** A tip without a pending committee clears it. The node then waits for the members that a restart at that tip would, so no voting rule changes. It has no cost.
