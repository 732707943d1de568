# OP20: after a start from a checkpoint, an activated change shows as `stale`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestChangeBeforeTheCheckpointStaysActivated` (`internal/home/admin`)

**Symptom.** In `operator/activated_change_shown_as_stale`, the first of three changes was `stale` after the node had lost `data/`.

**Cause.** The status walked back through the stored committees, and took a missing one for "never activated".

**Fix.** It also consults the checkpoint's `terms`, which list every committee up to the first stored round. That needs the checkpoint to stay configured.

**Cost.** None.
