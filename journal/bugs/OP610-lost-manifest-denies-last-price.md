# OP610: `never_priced` after damage to both manifest copies

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestLastPriceBeforeAFormerCheckpointOutlastsDamageToBothManifests` (`internal/store`)

**Symptom.** A validator that had started from a checkpoint in format 1, and had fetched the earlier rounds at the switch, denied a price from before that checkpoint.

**Cause.** Records after such a checkpoint know no earlier price, and only the manifest listed the checkpoint. Its reconstruction looked only for a leading gap, which was filled.

**Fix.** The reconstruction also reads the earlier release's marker files, which the store never removes.

**Cost.** None.
