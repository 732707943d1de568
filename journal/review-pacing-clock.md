# Review of the pacing clock, and of the faster results and signatures

This review is model-made, by a reader that wrote none of the code. It covers [the pacing clock](pacing-clock.md), that work's changes to the checkers, and the speed changes in `chain`.
Figures are from the simulator. It found no fork and no wrong price.

## Faults

| ID | Fault | Cause | Fix | Test |
|---|---|---|---|---|
| CO450 | Seven clocks are 10 s behind, and are corrected one after another. At 500 ms, rounds are `no_price` without any faulty member | A peer that was ahead has a negative proof. After the own correction its lag was under 1 s, so it was never asked again, and the old proof cancelled its stated delay | The threshold of 1 s applies to the lag plus the stated delay | `TestCorrectionOfOneClockAfterAnotherUnpricesNoRound` |
| CO451 | Stated delays sustained each other. After a handover from clocks 15 s behind, the samples were still 12.4 s late five rounds later at 10 s, and 9.2 s late twelve rounds later at 3 s. The manual promised 0 | A delay makes the own pulse late, and the peers' delays then count as proofs. So it fell only by a lead and a unit per round. At 1 s that equals the half period, which hid it | A pulse lowers the stated delays by the same amount as the own one | `TestStatedDelaysDoNotSustainEachOther` |
| CO452 | After a step back of the own clock, a delayed status kept the old proof, up to its delay. That member could price a late sample. Shown only on the pacer | A proof was withdrawn only by a status | Every step of the replica withdraws it | `TestDelayedStatusRevivesNoProofFromBeforeACorrectionOfTheOwnClock` |
| CO443 | A handover went to members with lost logs, and the chain halted | A node that did not know the pending committee stated its fence under the current one, whose answers had lowered it. In the seed, the old members approved within one delay of the scheduling round | Such a node states the whole bound of its loss | `TestHandoverWaitsForLostLogsOfMembersThatDoNotKnowTheChange` |
| CO444 | Operators waited forever after a loss | The simulator's restore skipped a node on a dropped branch. `oracle restore` follows the truncation, and the nodes were right to wait | The model follows it too | `TestOperatorsRestoreTheMembersOfADroppedBranch` |

Each test fails without its fix. The fix of CO443 can drop a change's second approval within twice `max_clock_skew` of a lost log, if that member also lags. The change is then approved again.
For CO444, accepting the loss under each node's own committee would have been wrong: that committee had handed over on the forgotten branch.

CO313 stays open. Its fix needs a jump without a proof of descent, in the store and in the detection of forks, which should not land without a review of its own.

## The fence's premise

The simulator used to notice a round ahead of the clocks only if a rollback then signed twice. It now checks the premise at every honest commit and restart message:
without faulty members, that round has been due on the clocks of more than W/3 of that committee. It held in all tests, and in 3,300 fresh seeds with 5 members.
One of those failed on a late round after a handover beside twins, which was not traced (7450980 at 1 s; it passes with the shorter led views).

The fix of CO445 has two halves. No test failed without the first, which discards the own tick, and the seed 90140 now passes without both.
`TestHandoverDiscardsAnAmplifiedTick` and `TestTickCountsOnlyUnderItsOwnCommittee` each fail without their half. The new check fails the scripted attack without the second.

These attacks failed, by reading:

| Attack | Why it fails |
|---|---|
| The parent round or the incarnation as a tick | Either has pulsed under the same committee, or is at most the handover's round, which is below every stamp |
| A restart request across a handover | The requester is reset, and a status counts only under its own committee |
| An entered restart across a handover | The log drops it with the next instance. It survives only beside a lost or dropped handover, and must do so at a third of the weight, which the assumptions exclude |
| A pulse from commits of more than W/3 | A commit binds its committee, and follows a pulse |
| A tick that a handover lowers before the fence has observed it | The handover's round remains, and covers every stamp of the old committee |
| A tick from the quorum's clocks, a delay or a proof | Each only postpones the own clock |
| A proof for some members only, or one that is withdrawn | The stated delay counts at the others, and falls gradually |
| Delays that raise each other | The proven lag is at most that of the slowest honest pacing clock |
| A halt by a huge stated delay or claimed lag | The next round is always ticked by the own pacing clock, whose delay is below the spread |
| An old sample with a new timestamp | No rule moves a sample earlier, and the report's time is read with the sample |

Two narrow gaps were found by reading, and are neither reproduced nor fixed. A committee's tag has 32 bits, so two successive documents can share one, or have the tag 0, which counts everywhere (CO454).
A start bounds earlier ticks with the lead of its stored committee. That is up to 0.7 s too short if the disk precedes a handover to over 300 members, and matters only if the process starts within that time of its tick (CO453).

## The proofs of assumptions

| Bug | Verdict |
|---|---|
| CO120 | **Holds in part.** The two runs are indistinguishable. But if most pairs need the withheld reveals, the timely members with sources are no quorum, so run B is beyond the budget too. The proof shows a trade-off between two such runs, not a wait that a guarantee forbids. Run A breaks no guarantee |
| KP7 | **Holds** for a member that is later than the deadline's spare time, given that a member without a source for one thin pair is timely. The time between the pair grace and that spare time stays open |
| KP14 | **The proof does not hold; its conclusion does.** A rule with memory need not wait for the same member in every round, and at 30 s a wait of 1 s breaks no deadline. So this is a choice of latency. A paused member is not timely, so inclusion does not cover it. The failure on machines stays open |

## The checkers and tests

| Change | Verdict |
|---|---|
| Retired clocks defer deadlines | Too weak: they did so forever, so a delay that never fell would have passed. The deferral now falls by 1/16 of a period per round |
| The rule for empty reports | Justified. It excuses a member only if it, or most members with slower clocks, could not exchange proofs. Those are not timely, and an unproven lag looks like a delayed status |
| The test of CO223 | Its original fault, statuses alone delayed by 70 s, had been dropped. It is back. No round is published under it, which is beyond the budget; before, late samples were priced |
| The seeds of KP16 | The original seed passes, and nothing required that. It is now `TestClockSpreadSkipsNoRoundAfterAPauseAtThreeSeconds` |
| 200 runs instead of 20 for the slowest attack | Justified. It tests that the command stores and replays an attack, with the same assertions |
| The deadline of `oracle-check` | Justified by the deadline of at least 5 s. Generated timelines keep one period from 3 s on. A handwritten one needs `deadline_ms` for that |

## Results and signatures

`ComputeResults` gave the same digest as at b6434fc0 on 327,816 random pairs. They had 4 to 1,027 members, weights up to 2^42, missing reveals, pair counts around the tile size,
extreme prices, and a crafted sample for the first pass. So did 2,000,000 calls of `NewBounds`. A crafted sample costs one more pass, for which the selector has room.

`verifyEd25519` agreed with `crypto/ed25519` on 18,000 signatures from three goroutines, also under the race detector. With the identity as its key, any S has a valid signature,
so a quarter of them had only digits at the edges of a carry. The package's own test covers small-order, mixed-order and non-canonical points, and eviction.
The signed digits sum to the reduced scalar as an integer, so a torsion component gives the same point as in the standard library. Tables are immutable, and the cache holds at most 4,096 of them, or 42 MB.

## Later changes

The tag now has 63 bits of the hash and is never 0, so a proposer cannot repeat it in a successor (CO454). No test can build a collision of that size.

For CO453, a start was made to assume the lead of the largest committee. A power loss that ends within 1 s of a due round then lost that round (`TestPowerLossResumesWithTheFirstDueRound`),
so the change was reverted. The same lead for every committee would close it without that cost, but changes the timing of all rounds.
