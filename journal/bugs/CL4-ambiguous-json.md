# CL4: An audit bundle with a forged price verified

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestVerifyRoundJSONRejectsAmbiguousDocuments` (`client`)

**Symptom.** With `"price": "1", "pric\u0045": "REAL"`, the audit passed while other JSON readers saw 1. A genesis file accepted a second `weight` likewise (`clients/altered_bundle_verifies`).

**Cause.** The check for duplicates lowered the case of the raw bytes, but the decoder matched unescaped keys under Unicode folding. A price's ninth digit was rounded.

**Fix.** `chain.UnmarshalStrict`, which reads every bundle, genesis file, committee, approval and checkpoint, matches keys exactly; `TestParseGenesisRejectsInvalidFiles` (`chain`) has the new cases. `VerifyRoundJSON` had no check at all: it now refuses repeated keys in any spelling, and still accepts unknown ones. A JSON price is never rounded.

**Cost.** A hand-edited file with a key such as `"Weight"` is refused, with that key in the error.

**Not covered.** The audit does not check parts of a bundle that it does not use, such as surplus committees.
