# OP132: an approval after a failed revocation was lost at a restart

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestApproveRestoresAnApprovalThatAFailedRevocationRemovedFromTheFile` (`internal/home/admin`)

**How it showed.** `votes/approve_after_failed_revoke_is_lost`: `revoke` failed in the sync of `admin/`. A later `approve` reported success, but a restart found no approval. 4f00945 does the same.

**Cause.** The converse of [OP111](OP111-failed-approval-returns.md): the file had been renamed already, and `approve` wrote nothing for an approval that was in memory.

**Fix.** `approve` always writes the file.

**Cost.** One synced write for a repeated approval.
