# KE9: a vendor that is wrong on many pairs cannot show a real move

- **State:** partly fixed. A real move is ignored if it repeats a refuted one, or resembles the noise or the wild outliers of that vendor.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestQuietBooksDoNotOutvoteAVendorThatIsWrongOnOtherPairs`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

The check for contradictions no longer excuses such a vendor. When the busiest of five turns 3% wrong, 24% of narrow pairs are unpriced in the first 12 s.
