# SO59: a shared exclusion misses a vendor that is named by its domain

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`)

Real validators certified a pair that `[sources.okx]` excluded, from a source with `vendor = "okx.com"`. The policy's entry was looked up by the exact text.

It is now found by the names that share a vote (SO56). If several spellings have entries, the exact one applies, and their exclusions add up.
