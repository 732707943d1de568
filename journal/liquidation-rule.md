# The liquidation rule

## Problem

The engine skipped every account with an unpriced position. In a model-made adoption trial, 1 USD of a closed market kept a 10x account open until
it was about 3,100 USD in deficit. A crash with spreads of 150 bps stopped all liquidations. The example's accounts had two positions, so its tests could not show the first case.

## Options

With bounds, the rule is exact: health is monotonic in each price, so an account is unhealthy everywhere if it is at the upper bound of its collateral and the lower bound of its debt.
No exact rule exists for collateral without an upper bound, which could be worth anything. These options were compared by cases, and only the last was built.

| A position without its bound counts as | One dollar of it | An account that rests on it |
|---|---|---|
| Unknown (9cdf2d5) | Shields the account | Stays open |
| Zero | Does not shield | Is wrongfully liquidated when the market closes |
| Its last price | Does not shield | Is wrongfully liquidated if the asset rises unseen while another position falls |
| Collateral at twice its last upper bound, debt at zero | Delays the liquidation by one dollar | Is wrongfully liquidated only if the asset more than doubles unseen |

A debt at half its last bound would be symmetric, but a token that collapses and is delisted falls further. Zero needs no assumption.
An estimate without bounds may raise the assumed price of collateral, and never lowers it. Bounds with evidence over 4 minutes old count as missing.
A price of format 1 counts as bounds 50 bps to each side. `low` and `high` do not serve: the trial saw them under 1 bps apart around a price that was 68 bps off.

## Cost

One account in four now has a second collateral, so an account has 32 bytes instead of 24. `BenchmarkRemargin` ran 2,000,000 accounts on 6 threads,
alternating with 9cdf2d5 on a shared machine (load average 3 of 32). The costs of the rule and of the larger account were not separated.

| Round | 9cdf2d5, ms | Now, ms |
|---|---|---|
| Quiet | 1.9, 1.8, 2.1 | 2.3, 3.1, 3.1 |
| Crash, 705,000 liquidations | 4.4, 4.2, 4.2 | 5.9, 7.4, 5.1 |

## Wrong guess

`NoPrice.Float64()` is NaN, not 0. With it, the first version again skipped every account without a price. The tests on plain numbers passed; those that start from a `chain.Result` failed.

## The last upper bound

[SO601](bugs/SO601-restarted-engine-loses-last-bound.md) showed that an engine must know the last upper bound across its own restart. These options were compared by cases.

| Source of the bound | Why it is not enough |
|---|---|
| The last firm price (0.3.0) | A thin pair has none, and a pair can move far with wide bounds |
| Nothing, and the account stays open | One dollar in a closed market shields an account after each restart, and for good after a delisting |
| A file of the engine | It is outdated if the pair moved while the engine was down or skipped rounds, and empty at the first start |
| A search of the history at each start | A gateway that started from a checkpoint lacks the rounds, and a delisted pair's search grows without limit |
| A field of each result, like `last_priced_round` | It changes the signed format |
| The file, with the round up to which it holds, and a search of the rest | Chosen |

The search runs beside the loop, because a first one can be long. The loop waits a second for it: an engine that always skips rounds would otherwise never have a current answer.
A pair that has never had an upper bound counted as zero. It now keeps the account open, and the rule tells a venue not to accept it.
The margin of format 1 is now 200 bps ([KN12](bugs/KN12-margin-of-format-1.md)).
