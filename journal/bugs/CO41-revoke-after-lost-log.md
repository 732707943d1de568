# CO41: `revoke` succeeded falsely after a lost log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRevokeReportsTheOutcomeOfACommittedApproval` (`internal/cli`), `TestCommitIsUnknownUntilTheRoundOfALostOrCopiedLogIsPublished` (`internal/protocol/replica`), `TestOwnCommitThatTheLogLacksProvesALossAtThePriceHeight` (`internal/protocol/signing`)

**How it showed.** `network/revoke_after_lost_log`: after the loss of `data/`, `revoke` printed "Revoked", and the round in progress then scheduled the change.

**Cause.** A log without a commit was taken for a member that had not committed.

**Fix.** While the votes of the round's seal height are lost, overridden or unconfirmed, the status says `commit_unknown`. `revoke` then waits, and fails, as for a signed approval.

A second `revoke` in that round said "not approved by this node", as a tester saw in the code. It now waits too; only the test has shown that.

**What failed.** An old copy of the log still passed if the peers answered from the price height, because those answers hold no commit. Such a member also voted at that height.
An own commit that the seal height holds and the log lacks now proves the loss. That rule only stops a member whose log is provably old, so agreement, progress and inclusion are unchanged for the others.

**Cost.** For up to two rounds after the loss of the log, `revoke` can exit with 1 although the approval does not count.
