# SO931: two of three vendors that are wrong in different pairs remove all firm prices

- **State:** fixed, from 3 minutes after the errors begin or the validator starts. A fix of [SO281](SO281-same-dispersed-vendors.md) had caused it.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestTwoVendorsThatStayWrongInDifferentPairsShowNoDispersion` (`internal/feed`)

Three vendors listed 100 pairs. One was 1.5% off in 8 of them, and a second in 8 others, so every pair had two right vendors ([script](../scripts/two-of-three.py)).
No pair had a firm price, not even the 84 on which all agreed. All 100 were firm with one such vendor, and with both before that fix.

`IsDispersed` counts the disagreeing pairs of each vendor separately, and two of three vendors suffice.

## The fix that failed

[It](../variants/dispersion-in-the-same-pairs.patch) also required 8 pairs in which both vendors disagree. The table has wrong firm prices / wrongful liquidations in 24,000 results
of `TestRuleCosts -cost-scenarios dispersed_crash_real:3` ([the measurement](../variants/rule-costs.patch)).

| Seeds | Without it | With it |
|---|---|---|
| 997101 to 997112, 20 rounds each | 0 / 0 | 0 / 0 |
| 998301 to 998380, the first 3 rounds | 0 / 3 | 18 / 47, up to 136 bps |

A dispersion can thus begin with fewer such pairs.

## The fix

For the rule of two of three vendors, a pair no longer counts once the same vendor alone has disagreed in it for 3 minutes, in samples at most 70 s apart. The first 3 minutes equal the start of a dispersion, so they keep only bounds.
Further pairs that begin to disagree count as before. The record is not saved, and at a period over 70 s no offset becomes persistent.
