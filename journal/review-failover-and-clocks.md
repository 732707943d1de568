# Review of the fixes of failovers and corrected clocks

A model that wrote none of these changes read those from c5555e60 to 44dc1666 in `internal/node`, `protocol`, `p2p`, `signer`, `gateway` and `proposals`, and tried to break them on real processes.
Every network had four members of equal weight and four pairs, and up to six networks shared three cores.

## Finds

| ID | Bug | Runs | State |
|---|---|---|---|
| [CO1172](bugs/CO1172-failover-during-a-restart.md) | A failover at the decision of a restart halted the chain | 3 of 3, at 2 s and 10 s. Control: 0 of 3 | fixed |
| [CO1170](bugs/CO1170-standby-has-no-revocations.md) | A former standby approved a revoked listing | 2 of 2. Control: 0 of 1 | fixed, for revocations up to that node's last session |
| [CO1171](bugs/CO1171-logged-round-has-no-reveals.md) | A round from the signers' logs has its reveals on no running node | 4 of 8. Control: 0 of 4 | open |
| [CO1173](bugs/CO1173-launch-with-standbys-hangs.md) | A launch hangs if every session goes to a second node | 2 of 2. Control: 0 of 1 | open |

Faults that were timed by the clock missed the window of CO1172 in every attempt. A proxy of the signer's socket, which starts the fault when the node asks to sign a given vote, hit it at once.

## What held

- The scripts that first showed CO1100 to CO1102, CO1104 and OP1141 pass. That of CO1103 saw no halt in 11 failures.
- A standby got the newest round from the signer's log when it lacked the parent too (3 failures), and when that round was also due to hand over (3 failures).
- After the fix of CO1172, rounds resumed within 9 s of 12 failures during restarts, with uncertified and certified bases, a lagging standby and handovers. The script of CO1170 passes.
- Two runs at 1 s and 500 ms had 96 random kills, stops, pauses and one-way cuts of nodes and a gateway, and kills of signers. Three members had standbys.
  In 9,914 answers, no round had two hashes, and no old round was fresh. Every node kept every served round, and none exited or held evidence.
  No session changed in the 5 s after a recovery. Rounds resumed within 5 s after 15 of 16 episodes, and within 6.5 s after the other. That excess was not traced.

## Changed tests

No changed test of these packages loses a check.

| Change | Verdict |
|---|---|
| `t.Parallel` in four loops over seeds and attacks | Each subtest has its own configuration and assertions |
| `fixture.start` is split | It takes the same steps |
| `TestNextActiveNodeGetsTheRoundThatOnlyItsPredecessorHas` reads the store since the fix of CO1172 | It no longer checks that the API serves the round. The expected failure of CO1171 does, for the next round |
| `TestSelectiveTicksSkipNoRoundAtShortPeriods`, `TestPairWaitLimitLeavesTimeForTheRemainingSteps`, `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` | Stricter |
| `TestRemovalIsApprovedBesideAPendingListing` became an expected failure of OP423 | It keeps its assertions |

The new tests of `internal/node` use a scripted machine, so they cannot show that a member votes after a takeover.

## Changes of `.ci/run` and the Makefile

| Change | What it can no longer find |
|---|---|
| `make race` omits `./test/...` and `faultproxy` | Data races of the Go SDK, which these tests call in their own process. `TestRunningViewBesideAFaultyEndpoint` ran views and an API server under faults on several cores, and `race-client` uses one core |
| Temporary files are in memory | A sync costs nothing there, so `make deadlines` and the other tests of real processes cannot notice a further sync on a round's path, or a defect that needs a slow one. The store's race tests still use the disk |
| `SEQUENTIAL_TESTS` skip the race detector | Nothing of note. They all still run without it, and their searches have one worker. They reach the goroutines of `chain`, whose other tests keep the detector |
| `GOMAXPROCS=6` and `-p=4` in the later stages | Interleavings that need over 6 threads, and faults that only the former overload caused |
| `faultproxy-typescript` has a request timeout of 15 s | Its faults and limits scale with that, so CI no longer runs this suite with the default timeout, and misses an SDK that only becomes too slow for it |
| The other changes | Nothing. A failure of the background stage still fails the run |

## Not tried

- CO1021, CO1022 and OP801 were only read, apart from the random faults. No run had Byzantine members, more than four members or many pairs.
- The cost of the round in each replacement of a signer's log is unmeasured.
- By reading, a node that cannot store the logged round, as without a handover's committee, drops it at its first replacement of the log.
- By reading, a failed write of `admin/revocations.json` now fails the start of a term.
