# SO86: a policy entry for a source drops its vendor's exclusions

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSharedExclusionAppliesToEverySpellingOfItsVendor` (`internal/feed`)

The search for entries ended at the source's name, so a ticker that means another asset at that vendor was certified. Exclusions of both entries now add up, as they do elsewhere.
