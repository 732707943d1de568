# SO73: an outlier of under 50 bps revives frozen books

- **State:** fixed. A quiet book needs two orders against a dissent. Two errors of each frozen book are KE11. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestAmbiguousInputsSetNoWrongPrice`

Two frozen feeds showed +30 bps once, and 100 was certified for 80. The step after which a return has its old dates is now 20 bps plus both spreads, at most 50 bps. A flat 20 bps failed twice: wide books return by one tick (98.9% of the safe pairs priced), and last trades bounce between bid and ask (97.4%). A smaller error is the input of an active market beside one wrong vendor.

**Second fix.** Against a dissent, an order that keeps both sizes now has the date of the previous order, unless the book was just updated. That fixed the test's original case, and seed 300013 of KE11 (1,715 bps). A quiet vendor with constant sizes needs one more order to outvote a wrong one.

**Failed attempt.** Requiring two orders of every quiet book against a dissent of 2% also removed the expected failures of this bug and KE9, and at least one seed of KE7. When one of five vendors turned 3% wrong, it left 43% of the narrow pairs unpriced for 12 s instead of 24%, and three tests of coverage failed. Two errors would still pass it.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
