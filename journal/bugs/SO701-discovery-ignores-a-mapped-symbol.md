# SO701: discovery mapped a pair to a symbol that the operator had declared to be another asset

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestSymbolThatTheOperatorMapsToAnotherAssetIsNotDiscovered` (`internal/feed`)

**Symptom.** The operator maps LUNA2-USD to the ticker LUNA at two vendors. Discovery mapped LUNA-USD to it too, which became firm at 4,000 times its price.

**Cause.** Discovery did not consult the meaning of the operator's entries, and the feed exempted a discovered mapping from its own check, as if the operator had written it.

**Fix.** Discovery tries no symbol that an entry gives another market. The feed applies its check to discovered mappings, which covers an entry that is added later.
