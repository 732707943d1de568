# SO705: a renamed source lost its discovered exclusions

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestExclusionsOutlastAChangeOfTheSources` (`internal/feed`)

**Symptom.** After a change of `name`, two excluded sources made another asset's price firm.

**Cause.** `symbols.toml` is keyed by the name.

**Fix.** A file with exclusions names every source. A source that it does not name gets the exclusions of its vendor's other sources and of all sources that are gone, with a warning.
Refusing such a file was proposed, but a validator would then not start after the removal of a bad vendor. A key by vendor can hold a secret part of a URL.
