# SO10: a policy's exclusion is dropped for a pair that `config.toml` maps

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSharedExclusionRemovesALocalMapping` (`internal/feed`)

`sources/shared_exclusion_is_ignored` certified 25 for 4,000. `SourcePolicy.inherit` let a local `symbols` entry cancel the shared exclusion on purpose, against the manual. That exception is deleted.

`TestConfigurationOverridesThePolicyFile` required it. It keeps its three expectations, and has a fourth pair that is mapped locally, excluded by the policy, and unpriced.

Cost: an operator can no longer include a pair that the shared file excludes, except by editing that file.
