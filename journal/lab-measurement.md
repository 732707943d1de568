# What the lab counts

## Problem

Three definitions flattered the system. An insolvent account without a price was no missed liquidation. A round was not due if clocks were over a period apart.
The devnet, five scenarios and the check's schedule raised `max_spread_bps`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Denominator of the shares and of missed liquidations | All scheduled rounds | Published rounds: a halt would score as perfect |
| Where the engine runs | During the run, on the SDK. The checker repeats its rounds and compares a digest of the accounts | Only in the checker: a stalled or refusing SDK would not show |
| Deadline with skewed clocks | A period or 5 s from the median honest sample, which counts at most until the slowest clock's sample time. An earlier old deadline stays | The sample without that limit: a stalled network would postpone its own deadline |
| Staleness | Exact time-weighted quantiles over each pair's ranges of ages | One sample per round, which is the price age |
| Recomputing results and history roots | `check/proof` | A third implementation in the lab |
| The old release in an upgrade | Its `oracle init`, `node` and `gateway` | Its `oracle-lab child`, which traces, but cannot parse a newer scenario |

`check/proof` was written from the format specification, after its author had seen the bound codes in `chain`. It matched every valid vector of both formats at its first run.
It accepted one invalid round, until the frontier was checked against `history_root`.

Two criteria changed with the format. `inclusion` requires an estimate instead of a price, since a quorum of estimates may be too uncertain.
Rounds of format 1 in an upgrade have no traces, so secrecy, inclusion and the origin of their commits are not checked there.

## The measurement can fail

`upgrade-freeze-short` was rehearsed with 10 validators, a period of 8 s and a fall within 16 s, on format 2 but with the feed that reported exact prices or nothing.
The upgrade skipped no round. The freeze left 50.6% firm, and the crash 0%. The engine made 7,632 liquidations, none wrongful, and missed 1,355,860, so the run failed.
