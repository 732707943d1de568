# Review of the jump without a proof, and of the changes beside it

This is a model-made review, by a model that wrote none of the reviewed code. It covers [the jump without a proof](unlinked-rounds.md), [the tick bound](tick-bound.md),
[the searches for a restart and the proof for OP301](costs-of-a-start.md), the bounds of the peers' claims, and the migration package.
I found no fork, no false `skipped` and no deleted round, so the jump stays. The four fixes below are my own, and have had no second reader.

## Defects

Each one failed before its fix.

| ID | Defect | Fix | Test |
|---|---|---|---|
| CO600 | Rule 3 counted every member whose last claim was below the next round. A node whose connections had stalled for two rounds thus counted all honest members, and one faulty peer forced two jumps without a proof. The design had rejected a timeout for that very attack | A claim counts only if the member's status is dated at or after the round of the jump | `TestOutdatedClaimsAllowNoJumpWithoutAProof` |
| HI601 | After a jump to an uncertified base of another incarnation, the store still named its former newest round as the latest certified one. That round is hidden, and can be an orphan | The jump forgets it, as a new start already did | `TestJumpToAnUncertifiedBaseServesNoHiddenRoundAsTheLatest` |
| HI602 | A crash between the truncation and the jump to a base can leave an empty store beside a dropped checkpoint. The bootstrap looked for a restart only if a peer sent another round, and not if the peer's chain was shorter. A needed validator then halted the chain | It also looks if the peer lacks the round. A peer could already cause that search with a wrong round | `TestNeededValidatorContinuesAfterACrashBeforeTheJumpToTheBase` |
| CO603 | A jump left the base of the logged ballot in a gap. The ballot was verified only when the tip moved, so the member counted as having lost data even after the backfill. With three such members of five, the chain halted. This is older than the reviewed changes | The member repeats a failed verification every second, as a new process would | `TestLoggedBallotInAGapIsNoLossAfterTheBackfill`, and `oracle-sim trace 6009099 --members 5` |

CO603 was the only failure in 11,652 new random seeds with 5 members. They had 1,430 jumps, and none without a proof, so the random search does not exercise that rule.
Its fix changes no voting rule: the ballot is the member's own, and passes the same verification as at a start. Both mutants of the new condition are caught.

CO600's fix reads a peer's clock, and can only refuse a jump. A slow clock delays that jump by its error. At a short period, clocks that are ahead can still date an old claim after the round.
The jump is then safe as before: it costs a gap, and across a restart it hides the old rounds until the backfill links them.

## Attacks that failed

| Attempt | Result |
|---|---|
| A crash or a power loss at each sync and write of `JumpWithoutProof`, with and without a dropped branch | The store opens with the old or the new chain, serves no orphan, and the backfill completes it: `TestCrashDuringAJumpWithoutProofLeavesOneOfTheTwoChains` |
| A base that hands over, at a needed validator that lacks it | It votes below its checkpoint and keeps its orphans: `TestNeededValidatorJumpsToABaseThatHandsOver` |
| Retired keys forge a handover, and so the committee that rule 3 counts | By reading, only the keys of the tip's committee can, and they could extend the tip anyway. The checkpoint's terms and its age limit apply as before |
| A hidden round through a series, an archive, a transcript or the index of proofs | By reading, each compares a leaf or a served header first |
| A false `skipped` | By reading, it needs a served header that names the gap, and a hidden one is not served |

## What remains

Both were found by reading, need lost disks beyond the budget, and are listed under CO313.

- If a further restart drops the very round to which a node has jumped across an incarnation, all its older rounds are still hidden. It then truncates to the genesis, and keeps them only as orphans.
- After the crash of HI602, the bootstrap needs a round after the restart. If that first round needs this validator, it needs a new checkpoint.

## Other changes

| Change | Result, by reading |
|---|---|
| The tick bound (CO453) | It holds. Leads are below one period, so `raiseTo` orders two bounds in the same way under every committee |
| The searches for a restart (CO315) | A member's share outlasts its connection, and the bisection is monotonic across gaps |
| `peers.ClaimBounds` and the cache of responsive members | Every rise of a peer's height, incarnation, status, origin or proven lag is followed by its `Observe` call. The other writers only lower a value. Each change of a status or connection raises the version |
| `DecodeRevealInPlace` | Both paths of `decodeMessage` copy an entry out of the pooled buffer, and nothing writes to a reveal's bounds |
| `votelog.ReadObligations` and `store/migration.go` | They equal the code that they replaced. A log that cannot prove a vote yields no ballot, as before |
| The byte limit of `schema.Decode` | No decoded type has a map or a long string outside an array. The largest element has 10 KB of its 16 KiB, and the decoder reads only a few KiB ahead. I found no honest answer that it refuses |
| The prefetch of the backfill | It holds one page, each request has its own timeout, and a page is verified as before |

## The proof for OP301

Its second step was false. A bound also reaches the estimates of a quorum, so a pair can lose its firm price while far more than half of the weight supports it.
With 81 of 120 members at 100 and 39 at 98, the price is firm, and with 80 at 100 it is not.

The claim still holds, because that case is SO282, whose proof was [checked separately](review-source-limits.md). The 80 can be 39 faulty and 41 misled members after a fall, and the absent one an honest member.
A narrow bound would then cover the honest estimates of only 41 members. As in SO282, one absence rests on the quorum's rounding alone, and a second one would break the guarantee of the bounds.
`TestFirmPriceThatNeedsOneMemberIsLostWithItsReport` has both cases. The loss of a firm price while a member is absent is now an assumption. The warm-up after its start and the untraced round stay open.

## Changed tests

I compared each with its earlier text. I did not run the tests of `test/`.

| Test | Verdict |
|---|---|
| The simulator's check of order | It exempts only a jump that has no proof and enters a higher incarnation. Every other round must still extend the tip or descend from it. It does not check that rule 3 allowed the jump: two scenarios do |
| 5b117e81: `TestKnownReadsOnNewConnectionsDelayOtherRequests`, `TestKnownValidatorExitsAfterAnOutageOfOver14Days`, `TestKnownNonMembersExhaustConnectionSlots`, `TestKnownRepeatedFalseDescriptionIsBuiltAgain`, `TestKnownUnreadableCommitteeUnderchargesEarlierRounds`, `TestKnownCutoffEndsBeforeAPauseAfterExclusions`, `TestKnownPairGraceAndCutoffMissTheDeadlineAtTheLargestSkew`, `TestKnownShortProcessStallExcludesAMember`, `TestKnownHistoryRequestsSaturateAnUplink`, `TestKnownDownlinkFloodExcludesAMember`, `TestKnownClockSpreadSkipsRoundsAfterAnOutage`, `TestKnownRoundAfterAnAttackedHandoverIsLate`, `TestCommitsOfAMinorityDuringAnOutageCostNoPrices`, and the helpers `checkLightNewMemberCounted` and `checkSyncResponseCount` | Stricter. Each keeps its violation, and adds a bound |
| 5b117e81: `TestRestartedMemberChargesOldRoundsForTheLargestCommittee`, `TestPairGraceForRevealsEndsAtTheCutoff`, `TestPairGraceAndCutoffMissNoDeadlineAtTheLargestSkew`, `TestHistoryRequestsOfANonMemberLeaveHalfOfAnUplink`, `TestClockSpreadSkipsNoRoundAfterAPauseAtThreeSeconds` | Equal. The limits moved out of their helpers unchanged |
| `TestPowerLossResumesWithABareQuorum` | Stricter. It lost the allowance of 2 s, and gained a period |
| `TestValidatorWhoseCheckpointARestartHasDroppedFollowsIt` | It had dropped the old test's violation, which was that round 30 is not served. It now requires that round |
| `TestRestoreFollowsARestartThatHasDroppedTheCheckpoint` | Equal. It has the old test's assertions after the restore |
| `checkAlertMetrics` | Equal. Its two callers select complementary metrics, and neither selection may be empty |
| `TestOversizedAndRedirectedAnswersAreRefused` | Equal. The filler is now valid JSON, so only the length can cause the same error |
| `TestAverageRetainsNoPaddingOfItsPages` | Equal. It has 40 MiB of padding and a limit of 20 MiB, as before, and the unlisted pair still reads every page |
