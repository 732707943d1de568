# SO603: after a gap, one cancel-only vendor held the upper bound at the old price

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestStoppedVendorDisputesNoGapForOverAMinute` (`internal/feed`)

After a gap of 30%, four right vendors gave [74,020, 107,340] for 74,027 without a time limit.

Cancellations counted as the activity that disputes a jump. Only new orders do now, and a stopped book needs one after the jump, or within a minute if the distance may be a change of unit. The dispute of a unit by a vendor that did trade on still outlasts its outage, because the price would otherwise be wrong by that factor.

[The sound price rules](../sound-price-rules.md) have the measured costs.
