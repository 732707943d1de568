# KE9: a vendor that is wrong on many pairs cannot show a real move

- **State:** fixed. A quote covers a contradicting book entirely if that has stepped since its date. A market that moves exactly to a vendor's constant error is KE3. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsSetNoWrongPrice`

The check for contradictions no longer excuses such a vendor. When the busiest of five turns 3% wrong, 24% of narrow pairs are unpriced in the first 12 s.

**Same input:** two healthy quiet books, and a vendor that repeats its error.

**Failed attempts.** Without the exemption for noise, one noisy vendor unprices quiet books in 51 of 130 reports, and through a rate in 16 of 16. Without refutations by quiet books, one vendor's outliers unprice at least 30.9% of the narrow pairs instead of 28.4%, which exceeds the test's limit of 30%. Neither removes the expected failure. The failed attempt of SO73 does.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
