# The tail under benign faults

T is the unit (270 ms with 120 members). Times are in ms.

**Problem.** On 120 machines at 002b10e6, the price age's p50 / p99 was 478 / 1,001 and 476 / 719 when healthy, 555 / 1,579 in `crash`, and 1,417 / 2,316 in `mixed`. The p99 targets are 650, 920 and 1,400.
The slowest rounds of `mixed` and `crash` needed a leader, which adds about 400 ms to a height. Their histories showed why view 1 had failed.
Regions freeze from 65 ms before the median to 50 ms after it, and each member left view 0 at 11T/16 after its own freeze. So the earliest region left too soon for one of two things:

- The notarization of a set with a bare quorum, which came 150 to 200 ms after the median freeze. Some members then finalized that set, and the others voted for the union.
- The announcement of a member that had frozen 20 to 100 ms late, with an entry that nobody else had frozen. The unions then differed.

**Decision.** View 0 ends 13T/16 after the median *send* time of the announcements, which all members estimate alike, and view 1 lasts T/16 longer. **It makes leaders rarer, and meets no target.**

## Options

```sh
oracle-sim bench --period 1s --members 60 --pairs 4 --packet-cost 300us --jitter 30ms --loss 0.01 --uneven --absent 2 --rotate --paused 6 --slow 4 --stalled 12 \
  --slow-delay 50ms --slow-delay-range 450ms --slow-mbit 0 --fault-window 800ms --runs 4 --rounds 120 --seed 100 --timeline
```

This workload needs a leader about as often as `mixed` does on machines. The variants are in [one patch](variants/late-member-awaits-the-union.patch) on 82c81aec, and the environment variable `K` selects them.

| Variant | `K` | Led heights of 960 | p50 / p90 / p99 / maximum |
|---|---|--:|---|
| Before | | 37 | 1,241 / 1,515 / 1,972 / 2,074 |
| **From the median announcement** | `A=13,U=1` | 11 | 1,208 / 1,508 / 1,793 / 2,510 |
| The same, T/16 longer | `A=14,U=2` | 11 | 1,218 / 1,498 / 1,851 / 2,147 |
| A late member postpones its freeze until it can take the union | `L=0,LW=20` | 34 | 1,246 / 1,510 / 1,957 / 2,137 |
| Both | `A=13,U=1,L=1,LW=20` | 9 | 1,197 / 1,469 / 1,669 / 2,121 |
| Both, with the old end of view 1 | `A=13,L=0,LW=20` | 13 | 1,211 / 1,512 / 1,771 / 1,906 |
| Postponing, and 13T/16 from the own freeze | `W=2,U=1,L=1,LW=20` | 14 | 1,201 / 1,501 / 1,807 / 2,259 |

I expected the postponed freeze to be the gain. Alone it has none, and any twentieth of the weight could use it to delay each freeze, so it was left out.
The last row suggests that much of the gain is the longer wait, and not the common start.

**On seeds 900 to 903, which no tuning used, the gain is smaller:** 15 led heights of 400 against 20, and 1,220 / 1,563 / 1,881 against 1,284 / 1,543 / 1,962.
A comparison with 120 members, and under attack, ran out of time without a result. The change has not been compared on machines.

**Cost,** by calculation: a split height that waits out view 0 takes 34 ms longer, and an attacked height that tries view 1 takes 17 ms longer.

**Agreement, inclusion and progress.** No freeze and no voting rule changed, and a member may nullify at any time. Faulty members can withhold announcements, show them to one member, or claim a false round trip.
That moves the end of view 0 at most to T after the own announcement, or makes it earlier and fails view 1, as one false announcement could before. View 1 still ends at a fixed time.

## What stands in the way

| Target | Measurement on machines | Why it stays |
|---|---|---|
| Healthy, 650 | The reveals leave at 232. One late reveal costs the grace interval (305), and then two votes (180): 717 without any split | Until that interval ends, a stalled member cannot be told from a timely one. A block without every sealed reveal needs its finalization. Over 1% of the rounds have such a stall |
| `crash`, 920 | Rounds 39 to 50 took 955 to 1,198, except round 41, which needed a leader (1,616) | The machines were busy, and each round had a late reveal that split view 0 |
| `mixed`, 1,400 | The median round: commits 383, seal votes 410, reveals 311, price votes 338 | Two grace intervals and two union views exceed the target without a leader |

| Not built | Reason |
|---|---|
| Count an entry by its estimated send time, so that all members decide alike | It should remove most splits. It also takes up to 110 ms from the time that a stalled member has, or adds that to each freeze |
| Stop awaiting a member whose tick is missing | It helps only pauses of over 650 ms, and turns shorter stalls, which count today, into splits |
| Close without a missing commit that is awaited | A member that holds the commit needs proof that it was late, which takes the delay that the closure saves |
| Fetch the union's missing entries from their announcers, instead of from neighbors | Not tried. In one trace, that fetch took 200 ms |
