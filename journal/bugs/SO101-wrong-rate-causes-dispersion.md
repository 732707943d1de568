# SO101: one wrong vendor of a rate disables the bound of 50 bps

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWrongVendorOfARateCausesNoDispersion` (`internal/feed`)

A vendor that raised the rate by 35 bps made three converted vendors look outvoted. That counted as dispersed venues, where no bound applies, and the same vendor then set a thin pair 170 bps too high. A converted quote now counts toward dispersion only beyond the uncertainty of its rate.

Also keeping the bound for dispersed pairs with two supporters failed: a real dispersion was then 97.3% priced, against a floor of 99%.
