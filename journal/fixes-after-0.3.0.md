# The first fixes after 0.3.0

Independent tests of 0.3.0 found about 100 bugs. This is the account of the first batch of fixes. All testers and reviewers were models.
[The list of bugs](bugs.md) has each bug's state and file, [the independent tests](independent-tests-after-0.3.0.md) the testers' runs and leads, and [the review](review-tests-after-0.3.0.md) the changed tests.

## What can still give a wrong answer, a fork or a halt

| Bug | What remains |
|---|---|
| CO751 | After two rollbacks around a handover, with no witness reachable, served rounds become `skipped`, and one can get two values |
| KN1 | A quorum on old disks with slow clocks signs a round again, if no node with a later round is reachable |
| SO605, SC1, SO607 | A frozen price stays firm after a fall within a reconnection of up to 3 s. A fall after the last poll is missed. Frequent outliers at the only live vendor made 7 of 124,290 bounds miss |
| KE6, SO211, SO281 | Wrong prices that were not attempted |
| SC6, CO313, KN24 | Halts after lost disks, and the round that a needed member's restart interrupts |
| CL751, KN10 | A truncation's range can omit dropped rounds, and a fork can be reported as a truncation |
| SC2, SC3, ST601 to ST604 | Overload. No work on speed was done |

## What was fixed

| Area | Fixes | Design |
|---|---|---|
| Compatibility | The signed format is that of 0.3.0 again, and the peer protocol is 4. CI upgrades from 0.3.0 | [OP700](bugs/OP700-release-changed-without-a-version.md) |
| Restarts | Ballots are verified against the tip, served bases are endorsed, and old disks ask every reachable node first | [Discovery](discovery.md), and the files of CO605 and CO606 |
| Catch-up and the store | No step needs a round that a peer may lack. Backups, `restore` and the upgrade's check are true | The files of RV1, KN4 and OP605 |
| Prices | Inverted books, old polls, dismissed moves and weak evidence. Discovery leaves no pair to another asset | [The price rules](sound-price-rules.md) |
| Readers | The engines keep their last bounds. Truncations are durable, and short ranges fail | The files of SO601, CL612 and CL600 |
| Contracts | A verifier of version 2, and the relayer's sender | The files of EV600 and KN16 |
| CI | Two product bugs and several faults of the tests behind intermittent failures | [The order of CI](ci-order.md), [RV9](bugs/RV9-reveal-lost-at-a-reconnection.md) |

The first testers of the newer code found 19 bugs. The testers of the fixes found 21 more, most of them regressions, of which CO751 and CL751 remain.
**Nobody independent has attacked that second layer of fixes,** nor the fixes of the operator's tools, the alerts and the dashboard.

## Costs

- After a power loss with a member absent or a handover possible, the first round takes about 4.1 s instead of 1.2 to 3.0 s. That loses 3 rounds at 1 s, and none at 30 s.
- Beside one noisy vendor, 20.8% of the results are firm instead of 36.6%, and 78.6% bounded instead of 99.8%. With reconnections, 93.0% are bounded instead of 98.2%. These figures precede the last fixes of the feed.
- About 20 feed tests, five tests of a power loss and two gas targets are weaker. They are costs of the fixes, and were not wrong before.
- An update of the verifier costs 3,744 more gas, and a read 2,289. Deployed contracts must be replaced.
- With a checkpoint file, a round's first read takes 14 to 21 ms instead of about 4 ms, on a loaded machine.
- CO312 is open again, and a node of 120 members needs about 1,150 open files to start.

## Checks

| Check | Result |
|---|---|
| The 93 reproductions of earlier releases, at 5647fde3 | None shows its bug. Two needed `--force` for `committee propose`. [SE22](bugs/SE22-plain-text-errors.md) had returned, and is fixed again |
| The reproductions of 0.3.0 | Each was run by the author of its fix, on the commit of that fix, and not in one run on the last commit. HI603's still fails, because it compares an answer that is now marked provisional. Three exit with 2, because their trigger is now endorsed. One of three for SO601 has no recorded result, and those of ST601 to ST605 were not run |
| New simulator seeds | 17,500 after the endorsements, and about 9,000 with retentions, on intermediate commits. None forked or lost a round, and three rejoined late |
| Repetition of the 1,066 tests that changed since 0.3.0 | No failure in about 145,000 runs, or in 3,037 under the race detector, where almost every test ran fewer than 5 times. The tests of the relayer failed at first, because I had not installed their EVM node |
| `go test ./...` on 2 cores | It passed in 28 minutes, a few commits of tests and scripts before the last |
| The main job | It passed 3 of 3 runs at 5647fde3, with 120 validators and 2,000,000 accounts. No round was skipped, no price or bound was wrong, and none of about 579,000 liquidations was wrongful |

The main job ran alternately before and after the fixes, on 32 otherwise idle cores. The host was contended during the third pair.

| Commit | Price age p50, ms | p99, ms | CPU per validator and round, ms | Firm |
|---|---|---|---|---|
| 4d6aa207 | 254, 257, 276 | 410, 412, 4,884 | 737, 750, 867 | 66.4%, 65.2%, 65.4% |
| 5647fde3 | 261, 260, 349 | 397, 379, 895 | 814, 783, 911 | 65.5%, 66.3%, 65.4% |

So the fixes cost about 5% of the CPU time, and no price age that these runs can show.

## Not done

- Parts of the weak tests KN31 to KN36 [remain](loosened-tests.md#weak-tests-of-030-that-remain).
- 36 open rows have no expected failure.
- There was no real power loss of separate machines, no differential test of the API and both SDKs on a live network, and no new table of where the time goes.
- The reproductions were not all run on the code before the fixes, so some bugs' files can only say by reading that it had them.
