# SO47: an underscore hides an ambiguous unit

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSymbolWithAnAmbiguousUnitIsRefused` (`internal/feed`)

`SPOT_kPEPE_USD` was priced 1,000 times too high, because the fix for SO4 used a word boundary, which an underscore is not. Any separator now counts.
