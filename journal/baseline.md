# Baseline

Commit **b9ac69a** is the first with the whole main job and a way to measure it: every vote goes to every member, and the median
sorts. Later versions are compared with it. All figures are 120 validators x 400 pairs, medians over validators.

| Setting | Rounds x period | Price age, p50 / p99 / max | CPU per round | Peak RSS | Sent per round |
|---|---|---|--:|--:|--:|
| 120 single-core VMs in five regions, clocks up to 82 ms apart | 60 x 1 s | 590 / 1,079 / 1,225 ms | 96 ms | 55 MB | 343 KB |
| The same on other VMs, clocks synchronized, one VM down | 60 x 1 s | 544 / 607 / 647 ms | 94 ms | 55 MB | 338 KB |
| The first setting with 4,000 pairs | 20 x 2 s | 673 / 812 / 890 ms | 175 ms | 103 MB | 2,059 KB |

Command: `oracle-lab host` on each VM and `oracle-lab check`, as in `docs/performance.md`.

## The devnet on one machine

`oracle devnet --validators 120 --pairs 400`, one 32-core AMD EPYC VM. A script compared every round's hash on all 120 validators
and the gateway, ran `oracle audit` on every round, compared every price with `/truth`, and then killed validators.

Commit 8992fc6, with other clusters running on the machine:

| Period | Rounds checked | Agreement, audits | Largest error, `no_price` | Age at the gateway, p50 / max | CPU per round | Peak RSS | 39 killed | 40 killed |
|---|--:|---|---|---|--:|--:|---|---|
| 3 s | 100 | All | 4.9 bps, none | 236 / 585 ms | 54 ms | 49 MB | Publishes | Halts |
| 30 s | 5 | All | 3.1 bps, none | 251 / 360 ms | 70 ms | 40 MB | Publishes | Halts |

About 15 ms of a 30 s round is idle wake-ups.

The first attempt, at 7c99cf3, shared the machine with other clusters at a load average of up to 775. It took 260 to 470 ms
a round while the machine was free, and then skipped rounds, so the script stopped before its checks.
