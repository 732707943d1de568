# OP9: an approval counts after `committee revoke` has printed "Revoked"

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRevokeReportsTheOutcomeOfACommittedApproval` (`internal/cli`), `TestWithdrawnApprovalIsCommittedUntilItsRoundIsPublished` (`internal/protocol/replica`)

**Symptom.** In `operator/revoked_approval_still_counts`, `revoke` exited with 0 during a stalled round. That round then scheduled the change with the revoked approval.

**Cause.** The approval was in the signed commit, and the command looked only at the newest stored round.

**Fix.** The replica reports the approvals of its open commit, also after a restart, and `committee status` lists them. `revoke` removes the approval from later reports,
and waits a period and 3 s for that round. It prints "Revoked" only if the round ends without scheduling the change. Otherwise it says what happened or can happen, and exits with 1.
The status is read on the protocol loop, after the revocation and after the step's writes, so no commit or round can fall between the two.

**Rejected.** Withholding the reveal. It may have left already, and a bare quorum would lose the round's prices. The script therefore needed a change: it now accepts a failing `revoke`.

**Cost.** `revoke` can take a period. A lost vote log is [CO41](CO41-revoke-after-lost-log.md).

**Retest.** An independent tester (a model) adapted the script to the current manual (`recovery/successful_revoke_never_counts`), and found the bug fixed.
