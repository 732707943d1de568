# OP24: a checkpoint marker hid history that was copied back

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCheckpointMarkerHidesNoEarlierRound` (`internal/store`)

`operator/marker_hides_restored_history`: the backup's rounds stayed `pruned`.

**Cause.** The first marker decided the store's start, whatever the round files held.

**Fix.** If a round file has an intact record before the marker, the store starts with its oldest file. Records from the marker on know no
earlier price, so `LastPriced` continues before it. The first version of that search was wrong (SE32).

**Cost.** A gap between the backup and the checkpoint counts as damage, and stays 503 if no node has it.
