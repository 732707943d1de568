# Model-made review of the deleted tests, the checkers and the scenarios' limits

A model that had made none of these changes compared 0402e8c3 with the release 9cdf2d5. It restored the faults of 16 deleted tests, and one check of the simulator.
All of them pass, so it found no bug. A verdict comes from reading, unless it names a run.

## The tests that were matched by name

The command in [review-compaction.md](review-compaction.md#deleted-tests) lists 97 tests at 519e937f. Each old body was read.

| Package at 9cdf2d5 | Tests | Verdict |
|---|---|---|
| `faulttest/sim`, `pacing_test.go` | 2 | They had no successor until 349d8265 restored them. Their seeds, delays and assertions are the old ones |
| `recovery`, `signing`, `consensus` | 44 | They test the deleted handshake, override and adoption of votes. The rules that replace them are in `fence_test.go` of `restart` and `signing` |
| `home`, `store/wal`, `store/disk` | 13 | Three unused or copied logs have successors with the same input. The other ten test the deleted file forensics |
| `node` | 1 | Weaker, see below |
| `replica` | 37 | 12 are restored. The others map to `scenarios/recovery`, test the deleted confirmations, or are weaker, see below |

### Restored

`TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts` stood for most of these. It loses one round once, on three of four members, and all three accept.
The new tests are in `acceptedloss_test.go` and `delayedvotes_test.go` of `replica`. Their timeouts are the old ones or shorter. A star marks a test that a list had named as covered.

| Deleted | Fault that had no deterministic test | Restored as |
|---|---|---|
| `TestOverrideAtEachStepResumesWithoutForkOrEvidence` | Only some operators accept | `TestLossThatOnlySomeOperatorsAcceptResumesAtEachStep` |
| `TestRepeatedOverrideOfOneRoundResumes` | A second loss during the recovery. Its steps now count from the entry into the restart | `TestRepeatedAcceptedLossResumes` |
| `TestOverrideOfALostRoundDropsTheLogOfItsBranch`* | All members lose their rounds, and keep their logs | `TestAcceptedLossOfEveryRoundDropsTheLogsOfItsBranch` |
| `TestBufferedMessagesOfADroppedBranchDoNotHaltAnOverride`* | Two lost rounds in a paused member's queue | `TestBufferedMessagesOfADroppedBranchDoNotHaltTheChain` |
| `TestKnownReplayedCertificateOfADroppedBranchHaltsTheChain`, `TestBufferedCertificateOfAnOpenConnectionDoesNotHaltAnOverride`* | OP233: a replayed finalization | `TestReplayedCertificateOfADroppedBranchDoesNotHaltTheChain` |
| `TestOverrideCompletesTheOverdueRoundOfAReturnedMember`, `TestKnownCertificateOfALostBlockHaltsAnOverride` | OP201: the quorum needs a member that has read the lost votes | `TestRestartNeedsAMemberThatHasReadTheVotesOfALostRound` |
| `TestOldSealThatArrivesDuringTheFinalizationOfANewOneIsDeferred`, `TestOldSealIsTakenIfNoMemberFinalizesTheNewOneInTime`, `TestKnownOldSealHaltsTheChainIfTheFinalizationOfANewOneIsDelayed` | OP14: a decided seal of lost votes | `TestSealOfLostVotesDoesNotHaltTheFinalizationOfANewOne` |
| `TestKnownMembersThatStartAfterAnOverriddenHandoverHaltTheChain` | OP43: the next quorum needs stopped members. The change is now dropped until they run | `TestHandoverAfterAnAcceptedLossWaitsForTheStoppedMembersOfItsQuorum` |
| `TestOldLogsWaitForThePendingMembers`, `TestKnownOldLogsFromBeforeAChangeIgnoreItsMembers` | A rollback across a handover, while the new members are stopped | `TestRollbackAcrossAHandoverBesideStoppedNewMembersGivesOneValuePerRound`, which is weaker |
| `TestOverdueRoundIsConfirmedByABareQuorum`* | Price votes are lost for six periods. The crashes now follow the publication, and the case of lost confirmations has no counterpart | `TestBareQuorumRecoversFromAnOutageOfPriceVotes` |
| `TestOverdueRoundsAroundAHandoverAreConfirmedByTheirSigners` | The same around a handover to disjoint members | `TestDisjointCommitteesRecoverFromAnOutageOfPriceVotesAroundTheirHandover` |

Each passed five runs. Two mutations show that they can fail. Without the incarnation in the signed scope, the replay test fails. With an `AcceptDataLoss` that does nothing, all eight tests of an accepted loss fail.

### Weaker, and not restorable under the fence

The release could recognize a copied log, and then halted. The [fence](restarts.md) continues instead. The old tests forbade two rounds at one height; their successors forbid two values for one round number.

| Deleted | Required | Today |
|---|---|---|
| `TestOldLogsOnAQuorumWaitForTheIntactMember`, and `...WithoutATimeout` | A quorum of copied old logs waits for the stopped intact member | They restart without it, and its later rounds become orphans |
| `TestOldLogsWaitForThePendingMembers` | Copies from during a pending change wait for the new members | The old committee continues, and the handover is lost. That is the assumption OP122, which at the release covered only copies from before the change |
| `TestOverrideKeepsTheRoundOfAMemberThatReturnsDuringItsWait`, `TestOverriddenQuorumKeepsTheOverdueRoundOfAReturnedMember`, `TestLaterRoundOfAPeerRefusesTheOverride` | A lost round survives if its holder returns within two periods | No such wait follows an acceptance. The round can become `unknown` (OP235) |
| `TestOverrideIsRefusedUnlessEveryURLAnswersWithoutALaterRound` | The command refuses if a named node has a later round | The acceptance checks only the committee |
| `TestSnapshotOfTheDataDirectoryIsLost`, `TestRestoredRoundsRevealAnOldLog` | An old log is reported as lost | It is fenced like any log, and is not reported |

`TestMemberWithARolledBackDiskAdoptsItsOwnVotes` is listed as the successor of the adoption tests. No member adopts votes any more: it tests that a rolled-back member leaves no evidence.

## Checkers

| Where | Change | Verdict |
|---|---|---|
| `sim`, results | Any result could lack its firm price, unless the round's deadline was checked | Weaker, and restored: it must be firm if a quorum has exact prices within half the tolerance (`TestWithheldFirmPriceIsAViolation`). The fixed seeds and the short scenarios pass. The simulator recomputes no bound; `check/proof` does |
| `sim`, durability | A reservation replaces the sync of a seal's records. The first publisher needs no transcript once the run has had any restart | The first follows the design. The second is wider than its reason, a notarized base, and is left |
| `sim`, partition | It is skipped for a round that is first published without a transcript | Weaker in the same runs, and left |
| `sim`, abstentions | A late sample may be empty after a period and at least 3 s, unless a third has been able to prove its clocks | Follows the pacer's new rule. Stricter in time, and it excuses any fault of the links |
| `sim`, inclusion and secrecy | A seal may omit waived members, and a closure releases reveals | Follows the design. It adds a check of late commits |
| `sim`, deadlines | With overlapping rounds: 5 s, 17 s more around a restart, and none after a handover while the quorum needs a lost log | Only with `Config.Deadline`. Without it, the deadline is still the period |
| `sim`, exemptions | A restarted member need not count in a round that skips rounds within its horizon | Weaker, and follows from the fence |
| `sim`, rollbacks | Any share may roll back, where a third was the limit | More faults |
| `check/proof` | Format 2, incarnations, and commits for old rounds in a seal | Every check of format 1 remains. The seal's own round must still be new |
| Lab and `check/verify`, to 519e937f | Inclusion requires an estimate instead of a price. Coverage counts a result within 100 bps | Weaker for firm prices, as [listed](replaced-tests-lab.md) |
| | The default deadline is at least 5 s, instead of the period | Weaker at short periods, unless the run sets a shorter one |
| | The lab ties no commit of format 1 to a report. The liquidator may act on a bound | The first concerns only an old binary in an upgrade. The second follows the design |

## Scenarios

No seed has changed, and no scenario is deleted. [replaced-tests-lab.md](replaced-tests-lab.md) and [replaced-tests-closure.md](replaced-tests-closure.md) give the changes of `bench-streams`, `market-manual`,
`market-stream-faults`, `market-streams`, `rotate-kill-all` and `production-mass-pause` correctly. These are in no such list:

| Scenario | Workload | Limits |
|---|---|---|
| The six below | The period is 1 s instead of 2 s or 4 s, with a deadline of 5 s. 100 rounds instead of 300, so a p99 rests on a third of the samples. None has gateways; only `production-stalls` set that before | The deadline is looser than the old period. All require no skipped round, and gain a limit on staleness |
| `production-healthy` | | Price age p99 500 ms instead of 650 |
| `production-stalls` | | 1,000 ms instead of 1,200 |
| `production-streams` | No `widen_thin_pairs` | Move to round 600 ms instead of 650. 10% may lack a firm price instead of none, and none at 100 bps |
| `production-4000-pairs` | Order books, and 100 Mbit/s | 750 ms instead of 800, 65 ms of CPU instead of 90, and 1 MB sent. Missing prices as in the row above |
| `production-attack-100mbit` | | p99 2,000 ms instead of 2,500. The limit of 4,000 ms on the maximum is dropped, which leaves the deadline of 5 s |
| `production-mixed` | Lighter faults: pauses of 1.2 s instead of 2.4 s, links of 50 to 500 ms for 1.9 s instead of 500 ms with jitter for 3 s, and crashes of 2% instead of 3%. They recur every 2 s instead of 4 s | 1,400 ms instead of 1,500, which is not comparable. Its faults are now those of `production-mixed-2s` |
| `production-attack-1s` | | The deadline is 5 s instead of 1 s. The release documented this run as failing |
| `check/deploy/schedules/common.toml` | The upgrade switches all nodes in 2 s between rounds, instead of in batches during a round | Weaker: protocol versions do not connect, so no rolling upgrade is checked |

A script compared the numbers and assertions in the 139 simulator tests that kept their names. Ten differ, and two of those are weaker, as [listed](replaced-tests-restarts.md):
`TestPacedRequestsCannotStarveARestart` and `TestRestartWithAFastClockSkipsNoRound`. The expected failure of KP5 has 276 light members instead of 216. That marks no gain: in one run with 216, the new member still missed its first round.

## Tests deleted or renamed since 519e937f

A script compared the tokens of 58 tests with those of their successors.

| Count | Difference |
|---|---|
| 18 | Only the test's name |
| 29 | Only identifiers and message strings |
| 8 | Also the package's qualifier, or the form of a helper's call |
| 1 | `TestKnownNonMembersExhaustConnectionSlots` has two more assertions |
| 1 | HI8 is fixed, and `TestValidatorWhoseCheckpointARestartHasDroppedFollowsIt` requires that. It no longer runs `restore` on that home |
| 1 | SO143 became an assumption. `TestVendorThatIsWrongFromTheStartEqualsFrozenReplicas` keeps its limit of 210 bps and the price after 2 minutes |

Of the 2,457 tests that kept their names, 30 changed a number or an assertion. In the changed lines, limits are equal or tighter, or an expected failure gains a bound.

## Not read

- The bodies of the roughly 210 tests that the lists name, apart from those in the files above.
- Helpers, fixtures and tables outside the test functions, in the comparisons by script. Changed lines were cut at 240 characters.
- The successors among the real-process tests only as far as their test functions, and none of them was run. No scenario file was run, and no long test but that case of KP5.
- In `sim`: the new checks of restarts, closures and windows, and the fault generator's moved draws. The packages `adversary`, `byzantine` and `faultproxy`.
- The test files of the lab's checker and of `check/verify`, the lab's `report.go` and `staleness.go`, and the new files of `check/verify`.
- Everything after 0402e8c3, including the merge of the two checkers and its deleted tests, which has [its own review](review-late-votes-and-checker.md).
- The tests in TypeScript and Solidity.

## The restored check at the ends of the price range

Under `-long`, the restored check of withheld prices failed `TestSyncRequestsCannotSelectTheCountedReveals`, whose honest members report the 81 lowest prices that can be encoded.
A lower bound one basis point below such an estimate has no encoding, so the result is rightly not firm. The check now exempts a result that lacks such a bound. A first exemption, of every estimate near either end, was too wide: it failed `TestWithheldFirmPriceIsAViolation`.
