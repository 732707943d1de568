# Review of the fixes of handovers, the fence and dropped branches

A model that wrote none of them reviewed ba5f968b (CO751), cafdd722 (SC6), e0f2fd4f (KN1), ded254b3 (CO870), 9e63b8a7 (CO313c) and 143333bf (CL751), in about 20 minutes.
It found no fork, no lost round and no new halt, and none of the commits needs a revert.

## Finds

| Find | Result |
|---|---|
| [CO920](bugs/CO920-lying-upstream-hides-rounds.md): one lying upstream made a gateway hide its rounds | Fixed |
| The clock and fence tests of `replica`, `pacing` and `recovery` passed although the replica never called `LowerLimit` | `TestConfirmedCorrectionOfFastClocksLowersTheFence` now fails then |
| `FindTruncation` and `RecordTruncation` of the public package `trust` changed their types, which the changelog had only among the fixes | It now has the upgrade step |

## Runs

| Run | Count | Result |
|---|---|---|
| The scripts of CO751, SC6 and CL751 on real processes, with and without `--control` | 6 | No violation |
| The script of CO920 | 2 before the fix, 2 after it, 2 controls | Only those before the fix fail |
| Seven real validators start on release 0.3.0, and continue on this one. Each cycle is a power loss with one empty and one old disk, and then two crashes | 10 cycles, 64 rounds | No served round changed or disappeared. See below for 3 halts |
| The three tests in `test` of crashes and disk faults, seeds 920 and 921 | 6 | All pass |
| Random seeds of the simulator, from 920000000 | 1,500, with 453 handovers and 793 restarts | No violation |
| Simulations with two committee changes, at periods of 100 ms to 2 s and clock offsets up to 14 s: healthy, with a stopped member, with repeated crashes, or with partitions | 396 | No violation, and no endless series of restarts |

- **The bound of SC6 does not apply in two cases,** which then need the operator or a further member as before. Logs of 0.3.0 have no bound, so the first start after the upgrade uses the horizon (2 cycles).
  A member that has lost its log keeps that start's horizon as its bound, which most likely explains the third halt: several members had lost their logs within 34 s.
- **Short periods.** No healthy simulation had a gap after a handover. With a stopped member and skewed clocks, 3 had one, at 100 and 250 ms. Without the rule of CO751 they had it too, so the rule adds a restart and 0.2 to 0.5 s.
- **A limit of the simulator.** It checks no liveness if the fastest clock is more than `maxAwaitedRounds` ahead. That ended some runs at 100 ms with offsets of 14 s early.

## By reading

- A stale clock claim cannot end a fence early. It is no older than the process, so the confirmed horizon still covers the rounds that were due at the start.
- The standby of a signer reads the signer's log, and with it the tick bound.
- A lost log beside an old one is covered by the due rounds if no member is faulty, and otherwise by the assumption **Old disks**.

## Changed tests

The former expected failures of CO751, SC6 and CL751 keep their limits, and now require the correct result. `TestFenceFollowsTheCorrectionOfAFastClock` keeps its assertions, but no longer covered the call that the new test covers.
That of CO313 no longer requires that the stuck gateway serves rounds 1 to 6. This is weaker, and `docs/guarantees.md` states it. The simulator's initial logs now equal those of `oracle init`.

## Leads without time

- KN1 and CO870 on real processes with wrong clocks, and CL751 in TypeScript. KN1 and the SDKs' new code were only read.
- A further restart, or a crash, while a gateway's rounds are unlinked.
- A return to 0.3.0 and a second upgrade, if the old process ticks and writes no start record. The earlier bound would then stay in the log.
- Faulty members that aim at the round after a handover, to force a restart at each change.
