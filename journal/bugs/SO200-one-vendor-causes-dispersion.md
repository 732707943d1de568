# SO200: one wrong vendor inside wide books disables the bound

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOneWrongVendorInWideBooksCausesNoDispersion` (`internal/feed`)

After a fall of 2%, a vendor that was 90 bps high pulled the unguarded median away from each right vendor in 8 pairs. All three then counted as outvoted, so the venues counted as dispersed, and the bound of 50 bps did not apply.

A quote now counts toward dispersion only if it rejects the books of two other vendors. One wrong vendor cannot make a right quote do that.
