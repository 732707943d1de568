# SE2: the loss of the empty marker file broke verified reads

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEachCopyOfTheCheckpointMarkerRestoresTheOther` (`internal/store`)

`serving/lost_checkpoint_marker`: the node took all rounds before its checkpoint for damaged, and `/v1/handovers` stayed 503.

**Cause.** One empty file was the only record of the store's start.

**Fix.** `checkpoint-markers` is a second copy, and each restores the other at a start. The first start after an upgrade writes it. The
index of terms also passes damaged rounds (SE14).

Deriving the marker from the configured checkpoint was rejected: with a renewed checkpoint at a handover, the loss of the first round file
looks the same, and its rounds would become `pruned` instead of being repaired. So a store that lost its marker before the upgrade still
reports the earlier rounds as damaged.
