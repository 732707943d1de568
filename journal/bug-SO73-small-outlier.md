# SO73: an outlier of under 50 bps revives frozen books

- **State:** partly fixed. Two frozen feeds that each send an error of under 20 bps, or 50 bps with last trades, count as active (KE11)
- **Found by:** an independent tester (a model)
- **Test:** `TestSmallOutliersDoNotRenewAFrozenQuote`, `TestAmbiguousInputsSetNoWrongPrice` (`internal/feed`)

Two frozen feeds showed +30 bps once, and 100 was certified for 80. The step after which a return has its old dates is now 20 bps plus both spreads, at most 50 bps. A flat 20 bps failed twice: wide books return by one tick (98.9% of the safe pairs priced), and last trades bounce between bid and ask (97.4%). A smaller error is the input of an active market beside one wrong vendor.
