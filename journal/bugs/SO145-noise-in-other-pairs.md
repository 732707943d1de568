# SO145: noise in other pairs explains real dips that no poll observed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNoiseInOtherPairsExplainsNoUnobservedDip` (`internal/feed`)

100 for 97 beside two frozen books. SO134 required an observer only in some 8 pairs of the vendor. The pair itself now needs one too.
