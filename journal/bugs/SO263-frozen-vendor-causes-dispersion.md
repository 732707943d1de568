# SO263: a vendor that is frozen in other pairs disabled the bound

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFrozenVendorOfOtherPairsCausesNoDispersion` (`internal/feed`)

**Symptom.** One wrong vendor beside two wide books gave 101.6 for 100 in every round.

**Cause and fix.** Superseded quotes counted as evidence of dispersed venues. That exception is deleted. A developer had feared that this would unprice dispersed crashes; their floors still hold.
