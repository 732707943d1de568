# Resuming after an outage, and the cost of ticks

T is the unit (270 ms), and Δ the longest one-way delay (112 ms on `wan5`).

## Problem

The independent check counted 53 missed deadlines at a 3 s period that had no Byzantine member. All followed a halt. The commit times showed two causes:

- A pulse from during the stall was still used. One round was sampled 14 s after its time, and the next, which had pulsed meanwhile, 4 s after. Together they cost 3.5 s.
- Members ticked the round that their clocks were in, even with 0.3 s of it left. A late round took 1.7 s on those machines, so each such start made two more rounds late.

## Options

| Option | Verdict |
|---|---|
| Never tick a round that is a quarter period old, as 0fe89c5 did | It skips rounds within budget, after a clock correction |
| Skip a round that is half a period old | At 30 s it would withhold prices for up to 15 s after an outage |
| Tick the next round while the price height runs | Gains only 110 ms, because the catch-up interval then starts the seal. Every outage would leave a pulse behind. Not built |
| Start the grace interval by each missing member's claimed clock | Gains 165 ms in a slightly late round, and nothing once the pulse is old. Not built |
| **A pulse expires after a period without the own commit** | Built. Commits of more than W/3 revive it, because that seal may need this member |
| **Skip a round with under min(8T, period / 2) left, if a round has been lost already** | Built. It is decided once per parent, so a later clock step skips nothing. It costs a 30 s network at most 2.2 s, once |

`TestOutageLeavesNoBacklog` ends a pause at 12 phases of a 3 s period. Before, 7 rounds were late, two of them in a row; now 1 is, and 5 more are skipped.

**Progress and inclusion.** Both rules only withhold a tick or a commit for a round, and the member ticks the next one by its clock. Neither applies within budget: a timely member is at
the seal height less than a period after any pulse, and no round is lost. Members that disagree near a threshold are in the same state as when their clocks are on both sides of a round's start:
ticks of more than W/3 are echoed, and an old pulse is sampled a lead later. Faulty members can withhold their ticks, which delays the first round by the skipped time at most.

## The age of a pulse differs between members

The next check on machines had no backlog, but one split: 23 members had restarted during a halt, so they had seen its last pulse under 3 s before the parent was published, and committed for that round, 5 s old.
For the other 97 it had expired. A pulse from before the parent now also expires if its round is below the first one that can meet its deadline, which all members read from a quorum's clocks.
Dropping every such pulse was rejected: if it is for the current round, no new ticks follow, and a 30 s network would wait for up to a period.

## An earlier grace interval for commits

The interval starts one lead after the pulse, which is 75 to 100 ms after the sample when clocks agree. The argument needs only the time at which a quorum had *sent* its ticks,
so the variant subtracts each peer's least one-way delay (`variants/grace-from-sent-ticks.patch`). Simulated with the workloads of [union-view.md](union-view.md), p50 / p90 / p99 in ms:

| | Stalls, 240 rounds | Mixed, 640 rounds |
|---|---|---|
| From the pulse | 727 / 963 / 1,114 | 1,268 / 1,466 / 1,595 |
| From the sent ticks | 661 / 888 / 1,039 | 1,189 / 1,394 / 1,821 |
| The same, with T/4 after a quorum of entries instead of T/2; with T/16 | | 1,181 / 1,387 / 1,751; 1,181 / 1,385 / 1,818 |

12 of the 15 failed union views were now seals. I blamed members that freeze late after repairing a loss, and the last row refuted that. The likely cause is that slow links deliver twice as many commits
per millisecond before 310 ms as after. The variant also takes 75 ms of tolerance from a busy machine, and counted one member less at the median under stalls.

On 120 machines, 28 rounds of `stalls` gave a p50 of 770 ms against 1,016. Most of that is no real gain: the scenario's one fixed stall now ends clearly too late, instead of at the freeze.
Once late members took the announced sets ([union-view.md](union-view.md)), the loss at p99 was gone: Mixed 1,164 / 1,356 / 1,663 against 1,245 / 1,431 / 1,746, Stalls 666 / 884 / 1,074 against 735 / 966 / 1,150,
and the stored attack 2,152 against 2,221 at p50. **It is not adopted.** The 75 ms come out of the time that a stalled member has, and the median round under stalls again counted 57 members instead of 58.
The price age must not be bought with inclusion. The patch applies to ef8930c, and several tests of `replica` time their late commit for the present interval.

## Cheaper ticks

Ticks are about 10 of 66 ms of CPU, and none of it delays a price.

| Option | Verdict |
|---|---|
| Implied by the peers' clock readings | Built once, and deleted: [relays.md](relays.md) has five attempts, of which three lost a timely member |
| Signed, through aggregators | A signature check costs as much as the packet |
| Only the heaviest 80% of the weight tick at once, and the others with their commits or when the pulse is late | Half of the ticks with Zipf weights, and a fifth with equal ones: 2 to 5 ms. Any round with a seventh of the weight absent would start a delay later. Not built |
