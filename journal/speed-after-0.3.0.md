# Speed and limits after 0.3.0

This covers the commits from 002b10e6 to daa9d085. [The table](time-table.md) has the price ages on 120 machines before and after, and what stands in the way of each target.
Models wrote and tested all of it.

## What can still give a wrong answer, a fork or a halt

| Bug | What remains |
|---|---|
| KN1 | A quorum on old disks with slow clocks signs a round again, if no node with a later round is reachable. A fix within the clock skew exists, and loses about 32 rounds of 1 s per power loss. The proof that nothing cheaper works has no review |
| KN7 | Without any fault, about 1 in 100,000 certified prices of thin polled pairs is 50 to 91 bps off. Three of them followed a jump after the last poll, and the others are not traced. The lab passes such runs |
| SC1, SO281, SO607 | A stall of all streams for up to 1.4 s, three shared vendors in a dispersed crash, and one outlier at the only live vendor. They were fixed later |
| KE6, SO211 | Wrong prices that were not attempted |
| SC6, CO313, KN24, KN10 | Rarer halts after lost disks, the round that a needed member's restart interrupts, and a fork that is reported as a truncation |
| CO832, CO840, KP15 | 16,384 pairs at 1 s, a period of 100 ms, and an attack at 250 ms all give late or skipped rounds |

## What changed

| Area | Change | Entry |
|---|---|---|
| Backlog under attack | A price height runs its failing views before its parent is published | [Views before the parent](views-before-the-parent.md) |
| Waits | One budget per round, and one quota per window | [The time budget](time-budget.md), [the tail](benign-tail.md) |
| 4,000 pairs | Members that catch up jump, relayed reveals are coded, and the sample is evaluated early | [Large rounds](wide-rounds.md) |
| Short periods and CPU | Healthy rounds stay on the fast path at 250 ms. CPU time fell by only about 5% | [Short periods](short-periods.md) |
| Serving | Lagging subscribers share past rounds, and pages follow the number of pairs | [Serving](serving-large-rounds.md) |
| Forks and halts | CO751, CO870 and CL751, and parts of KN1, SC6 and CO313 | Their files in `bugs/` |
| Prices | SO605, and parts of SC1, SO281 and SO607 | Their files in `bugs/` |
| CI | A data race in a fixture of the store, and two races in the test with Aave | [The order of CI](ci-order.md#more-threads-than-cores) |

## Costs

- **The fixes of wrong prices remove firm prices.** A poll over 600 ms supports only bounds. SC930, SC932 and SO931 are regressions in which healthy pairs lose their firm price, and keep their bounds. They stay, because the old bugs gave wrong prices.
- **The main job, with five streams at 30 s, [takes 12% more CPU time](main-job.md#002b10e6-against-daa9d085),** and its price age did not improve. The cause is not traced. [The feed shows no such difference](main-job.md#the-feed-by-itself).
- Beside one noisy vendor, bounded results fell further, from 79% to 74%.
- A late handover costs up to two restarts.
- OP941 and ST942 are smaller regressions of the work on serving.

## Reviews

Five testers attacked the changes for 15 to 30 minutes each, which is less than the hour that the parts deserve. They found 13 new bugs, and fixed 8 of them. **Nobody else has reviewed those 8 fixes,** nor that of CO800.

| Review | Fixed | Open |
|---|---|---|
| [Views](review-early-views.md) | CO900, CO901, CO902 | |
| [Budget and large rounds](review-time-budget.md) | CO910, ST911 | |
| [Handovers and the fence](review-handover-and-fence-fixes.md) | CO920 | |
| [Prices](review-late-observations.md) | | SC930, SC932, SO931 |
| [Serving](review-serving-large-rounds.md) | ST940, CL943 | OP941, ST942 |

These tests are weaker than their predecessors:

- Nine tests of the feed required a firm price from a bug's own input. One limit on a width rose from 160 to 205 bps.
- `TestPairWaitLimitLeavesTimeForTheRemainingSteps` allows a range where its predecessor had exact values.
- CO313's test lets a gateway hide its older rounds, and ST601's no longer requires seven cached rounds.
- The store's fixture no longer covers that `Open` starts its tasks.

The exhaustive search of the voting rules does not model the drafts of the early views.

## Leads

- Seeds 77000120 at 500 ms and 77000220 at 250 ms violate `recovery`, also before these changes. They were [CO1022](bugs/CO1022-silent-member-delays-a-restart.md) and [CO1021](bugs/CO1021-exclusion-wait-expires-blocked-rounds.md).
- After a stalled launch at 500 ms under attack, 4 of 200 seeds omit honest members from one round, against 1 before. That was [CO1020](bugs/CO1020-skipping-ticks-split-later-slots.md).
- On machines, two violations of `counting` followed a restart, and memory reached 1.1 GB at 16,384 pairs. Neither is traced.
- The SDKs' iterators and averages join pages, and may have the flaw of CL943.
- The earlier fixes of the operator's tools, the alerts and the dashboard still have no independent test.
