# Proven clock readings and the pacing clock

**Problem.** The pacer knew the other clocks only from statuses, and a delayed status looks like a slow clock. It therefore kept each member's highest reading,
lowered it by 1% per round, and added a margin after a step of its own clock. Each of those rules was the fix of one bug and the cause of the next (CO121, CO131, CO200, CO220, CO223).
It also forgot the pace of the chain at a handover, so faster clocks skipped as many rounds as they were ahead (CO311, and the traced seeds of CO314).

**Decision.** [Tuning](../docs/reference/tuning.md#clocks) has the rules and their argument. Figures are from the simulator, unless they say otherwise.

1. A lag counts for prices only once a request has proven it. The proof is relative to the own wall clock, so a suspension or a step cannot make it too high for longer than until the next status.
2. A member ticks by its wall clock less a delay, which follows late pulses as far as slow clocks are proven, and then shrinks by half a period per round, or by 1/16 while rounds overlap.
3. One limit covers all waits of a round.
4. A change is scheduled K + 1 rounds ahead.

| Change | Closes, by itself | Cost |
|---|---|---|
| Proofs | CO131, CO220, CO223 | One exchange per peer whose clock is over 1 s behind. A peer that never answers is asked once a second |
| Pacing clock | CO311: seeds 7003608, 9400983 and 9101425 at 1 s. CO314: 9500398 at 1 s, and 7000203 at 4 s (built together with the proofs). KP17's attack | After a handover from clocks 15 s behind, timestamps return to the present after 15 s to 4 minutes, instead of at once |
| One limit | CO100, and CO130 while a quorum runs | After a wait of a quarter period for a commit, reveals get 6.5 s instead of 7.8 s |
| K + 1 rounds | With reveals held for 1.5 s at 500 ms, the sample at an epoch's end was 533 ms late, and is now on time | A change takes effect up to 9 rounds later, or one epoch if that passes a boundary |

## Options

| Option | Result |
|---|---|
| Tick by the time since the last pulse | Tried [earlier](overlap.md), and it forked the chain. The delay is never negative, so no tick precedes the own clock |
| After a handover, run the missed rounds at once | Not built. A burst fills the window, which is what excluded a fetching member (KP17), and under attack five queued price heights take over 4 s |
| Ask for clocks only when a sample is late | Not built. The commit of a member with a fast clock would be a round trip late in every round |
| A delay that the others do not know | **Wrong.** A faulty member proved a slow clock to all but one needed member. The others slowed down, and that one took each round for expired: `no_price` for minutes, in 3 of 4,000 seeds at 500 ms and 2 at 1 s. Statuses now state the delay |
| K + 1 rounds for every epoch length | About 30 tests in the 9 packages that were tried, and the published vectors, use epochs of 4 rounds at 1 s. A short epoch therefore lowers the distance to half its length |
| That distance with a floor of 2 rounds | **Wrong.** My attack delayed samples by only 433 ms, but a fresh seed had CO312 again (71305, 5 members, 500 ms): after exclusions each seal waited 1.25 s, and epochs of 1 s made the seals sequential. The floor is now also 2 s |
| Always lower the delay by 1/16 of a period | A lag of 8 s at 1 s would last 128 rounds. On real processes, the 36 remaining rounds of the run were all served over 5 s after their timestamps; now 7 are, and the lag ends after 17 |
| [Ignore a claimed lag whose proof is overdue](variants/overdue-clock-proofs.patch) | 70 unpriced rounds instead of 90 in the outages below, only because that attacker answers no request. Nothing is published if all readings are 70 s late |
| Approve only early in an epoch, with no change of format | Not built. It makes the choice of the committee for an open slot depend on a rule that no header shows |

I expected the pacing clock to end KP16 too. It does not. With clocks 15 s apart and faulty ticks, 30 outages of each kind gave these unpriced rounds and late gaps, before and after (with the slow catch-up; the final rule gives 92 and 11 in all):

| Period | Pause | Partition |
|---|---|---|
| 1 s | 21 and 1; 22 and 2 | 16 and 5; 18 and 10 |
| 3 s | 6 and 1; 8 and 1 | 5 and 1; 15 and 1 |
| 10 s | 12 and 0; 6 and 0 | 17 and 0; 21 and 0 |

All of them lie within one deadline of the outage's end. In 67 of the 90 unpriced rounds, the commits were split between rounds, as in [KP4](bugs/KP4-unpriced-round-after-outage.md).

## Real processes

Four validators with clocks 8 to 9 s behind handed over to four with correct clocks, at 1 s over five emulated regions, on a loaded machine. No round of 60 was skipped, in each of three runs.
The lab reports the late rounds after the handover as `deadline`, because it considers only the clocks of a round's own committee.

The first run with the faster catch-up left 14 rounds without any price, which the simulator cannot show (CO442). Each sample postponed the polls by 600 ms, so samples that were closer than that
starved every polled source. That fault is older, and needs only a run of late rounds that lasts about 3 s. The feed now polls at its idle interval after an early sample, and all 60 rounds were firm.

## Echoes across a handover (CO445)

A fresh seed made an honest member sign two commits at one height, without any faulty member (90140, 5 members, 1 s). New members echo the ticks of the old committee, and kept such a tick after the handover.
If the old clocks were fast, the new committee's first round pulsed from echoes alone: 14 s before every new clock in `TestTicksOfThePreviousCommitteeStartNoRound`, which also fails before the pacing clock.
The fence assumes that more than W/3 of the signing committee have ticked by their own clocks. So after a rollback, the answers lowered it below that round.

A handover now discards the own tick, and a status counts only under its own committee. If the next round is due by then, it pulses one delay after a quorum has the handover, which its commits need anyway.
The earlier reviews and sweeps had missed this: it needs a late handover to slower clocks, and a rollback of the new committee within that one round.

## Second review of the waits

This review is model-made, by reading and with scripted attacks on 7 and 8 members.

| Subject | Finding |
|---|---|
| The cap of the wait for fetching members by the quorum's clocks | It removed the wait in every late round, where the window is most likely to be full. The pacing clock ends the bursts that needed 2 s, so the wait is now that of sequential rounds, without a cap, and reads no clock. 4T failed `TestOutageLeavesNoBacklog`. A forced backlog of up to 9.6 s skipped the same rounds with the cap, with 4T and with 2 s, and excluded the fetching member from none of 1,292 |
| The awaited set | No exclusion was found. A member's tick for the published round precedes its sealed commit. A distant new member counted in all 60 handovers at 250 ms to 1 s |
| Halts | None: each wait ends at a time that no peer can move, and the index into the recent tips always finds the newest |
| A node on a dropped branch (CO440) | Honest peers have no valid answer for its tip, so it ignored them for 8 s after the truncation. It now forgets those misses. Seed 11905, 5 members, 500 ms |
| A pulse that skips rounds (CO441) | Below 3 s it never counted as near the next one, so two pulses 10 ms apart split the commits. Seed 1267, 5 members, 500 ms |
| The fence of a process that is under 34 s old | It asks a newly approved member only once a second. With epochs of one round at 250 ms, 1 of 20 handovers came first, and fenced it for a round. Not changed |

## A lagging node below a gap (CO313)

The seed showed a fault of the simulator's disk, which proved nothing while it had a gap. The store keeps the proof of each jump, and proves every stored round (`TestGapLeavesEveryStoredRoundProvable`).
The model now does the same. What remains is real: if a node's newest round lies inside the gap of every honest peer, no hashes exist that link it to the chain.
It then stays behind, and the chain halts if the quorum needs it. That takes the loss of the same rounds on every honest disk: seeds 220 and 11573, with 5 members at 1 s.
A fix must accept a jump without a proof of descent, which changes the store and the detection of forks.

## Rotation of 40 members of 120

`go test ./internal/faulttest/sim -long -v -run RotationOf40` runs 400 pairs at 1 s, over five regions, on 100 Mbit/s. No round is skipped or unpriced.

| Load | Highest price age at any node | First round of the new committee |
|---|--:|---|
| Healthy | 794 ms | On schedule, counts 120 |
| In each round, 15 other nodes pause for 1.2 s | 2,162 ms | On schedule, counts 105 |

## Sweeps of fresh seeds

These have 5 members. Each row is another build, and 30 s runs use `--period 30s`.

| Build | 30 s | 1 s | 500 ms |
|---|---|---|---|
| Before | | 2 of 4,000 failed | 2 of 4,000 |
| With the pacing clock | 0 of 4,000 | 0 of 6,000 | 2 of 3,000 |
| With the faster catch-up and the floor of 2 s | 0 of 3,000 | 3 of 3,000 | 2 of 3,000 |
| With CO445 fixed | 0 of 1,500 | 1 of 1,500 | 0 of 700 |

So the traced causes are gone, but the rate of failures has not measurably fallen. Apart from CO312 and CO445, these were seen:

| Seeds | Cause |
|---|---|
| 91708 at 1 s; 40920 at 500 ms | The round after an attacked handover is late (KP15) |
| 120913 at 1 s; 100717 and 101742 at 500 ms | A backlog beside a faulty member outlasts the recovery's deadline. Only partly traced |
| 90227 at 1 s | A member that returns from a partition is not counted 5 s later. Not traced |
| 72573 at 500 ms | After the loss of all disks, a handover went to a committee that was still fenced, and halted (CO443) |

## Changes to the checker

- A retired node's clock defers the deadline at short periods. No rule can skip nothing and also serve the next round by clocks that are 30 s ahead. The handover tests instead bound each round from its common sample.
- An empty report is rejected whenever members of over W/3 could prove a slower clock. That is stricter for stepped clocks, and excuses a node whose links were disturbed.
