# SO90: outliers of unequal size silence the only live vendor

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnequalOutliersExemptNoFall` (`internal/feed`)

The rest of SO80, which no release had: 100 for 80. The widened range of errors of +1% to +25% reached across the other books' price. Only errors on the same side now count, and only if the vendor is noisy in 8 pairs. Requiring it to be outvoted failed, because its noise unprices the quiet pairs that would outvote it.
