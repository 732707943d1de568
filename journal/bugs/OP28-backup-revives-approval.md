# OP28: a restored backup revives a revoked approval

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` (`test/operations`)

`backup_restores_revoked_approval` showed a regression of the fix for OP19: the whole home includes `admin/approvals.json`. The documented command now excludes that file.
