# OP111: a failed approval survived its revocation

- **State:** fixed
- **Found by:** an independent tester (a model) as a lead, and reproduced by a developer (a model)
- **Test:** `TestRevokeRemovesAnApprovalThatAFailedWriteLeftInTheFile` (`internal/home/admin`)

**How it showed.** On real processes, strace failed the sync of `admin/`, so `committee approve` failed. `revoke` answered "is not approved by this node", and the approval was open after a restart.

**Cause.** The file had been renamed already, and `revoke` looked only at the approvals in memory.

**Fix.** `revoke` writes the file from memory even if it finds no such approval.

**Cost.** None.
