# OP19: the documented backup does not start every validator

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHomeBackupStartsAValidatorWithAPolicyAndSeeds` (`test/operations`)

`operator/four_file_backup_does_not_start` restored the four files that the manual listed. They lack the policy, seeds and API keys that `config.toml` names. The manual now says to back up the whole home without `data/` and the approvals (OP28).

Starting without a missing policy was rejected, because its exclusions and units prevent wrong prices. The original script has the old list built in, so it was adapted to the manual.

**Retest.** An independent tester (a model) adapted the script to the current manual (`recovery/documented_backup_starts`), and found the bug fixed.
