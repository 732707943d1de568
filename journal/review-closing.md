# Review of the closure and the reservation

This review is model-made, by a reviewer that wrote neither change. It covers two sections of `docs/internals/protocol.md`: "Closing", by which members reveal before the seal is final,
and "Reservation", by which the seal's log records need no sync. The evidence is reading and the simulator. Nothing ran on real processes or real disks,
and the log's background write was only read. The separate signer is not covered. Named tests are in `internal/protocol/scenarios`, except in finding 7.

**Verdict.** The first version of the closure broke secrecy within budget, and must not have landed. With findings 1, 2 and 4 to 7 fixed, it may land.
The reservation may land, alone or with the closure. No run produced a fork, or a price outside the honest range.

## Findings

| No. | Severity | Finding | Fix | State and evidence |
|--:|---|---|---|---|
| 1 | High | **Faulty members chose their sealed commits after an honest reveal.** A `close` vote named only the round, so each closed member could hold another commit of one author. A notarization needs only one closed member. At 10 members, any of 4 versions could be sealed in view 0; by the same count, 41 at 121 | The vote names the frozen seal | Fixed. `TestFaultyMembersCannotChooseACommitAfterAReveal` |
| 2 | Low | A logged `close` vote did not restore the highest round, and was not synced after a gap. A restart could then have repeated a revealed round | That of finding 1: the vote now has a block | Fixed, by reading |
| 3 | Low | The early transcript of a block that loses stayed on disk, and was later reported as damage. It was never served | It is removed when another block is stored | Fixed, by reading. After a crash the false warning remains |
| 4 | Medium | **A member withdrew its commit after the reveals, without a trace.** It claimed to be passive, and showed the commit only to the members that closed. It then had that seal notarized, or let the union omit it | No member closes on a listed member, and the notice precedes the commit | Fixed. `TestCommitCannotBeWithdrawnAfterARevealWithoutATrace` |
| 5 | Medium | The attack of finding 4 survived its fix. A member counted its own unannounced view toward the quorum of statuses, and a copy of its commit overtook its notice | Only the announced status counts | Fixed for that schedule; see below. `TestCommitCannotBeWithdrawnBehindAnOvertakenNotice` |
| 6 | Medium | After the fix of finding 1, the stored attack on rule 3 passed without that rule | A new stored attack | Fixed. `commit-after-a-closure-is-proposed.json` in the adversary's test data violates secrecy without the rule |
| 7 | Low | `TestReplayOfEveryEarlierMessageChangesNoRound` had lost its repeated messages | The full replay, and all honest members must count | Fixed, by reading |

Findings 1, 4 and 5 came from reading, and were then scripted. A search of 5,657 runs on the first version found nothing, because the checker shared the argument's gap:
it accepted any commit that some honest member had frozen. "No new commit can enter" is weaker than "each member has one commit that can count".

## What remains weaker than before

- A member can withdraw its commit after the reveals by equivocating. Members keep the evidence, but the header does not list it as suspected.
- Attribution depends on timing. If a copy of a commit overtakes its notice, and the statuses behind that notice are late or already replaced, finding 5 can recur. That schedule was not scripted. It affects no commit of an honest member.
- One faulty notice prevents the closure, which costs one delay. A withheld commit does that too.
- The lab's secrecy check counts `close` votes, but only the simulator compares the published seal with the closed set. Neither checks attribution outside the two scripted tests.

## Attacks that failed

| Attack | Why it fails | Evidence |
|---|---|---|
| Power loss after each kind of message, at each step of an output, on 1, 2 or all of 4 members, with and without an equivocator, at 30 s, 1 s and 500 ms | The reservation or the fence covers each lost record | 3,600 runs with both changes, before and after the fixes: no violation and no orphan |
| The same with `Fence.GetRound` returning 0 | The reservation suffices for intact logs | 3,600 runs, twice: none. Without the inherited reservation as well, 1,618 fail, so the check can fail |
| A commit that is made after the closure | Rule 3 | The search finds 29 violations in 3,031 runs without the rule, and none in 12,262 with it |
| A reveal of a later slot while an earlier one is open to commits | `AreCommitsFixed` covers all earlier slots | With that condition weakened, 2 of 48 seeds at 1 s violate secrecy |
| A halt of closed members through equivocation or selective notices | Offers and proposals carry the proofs, and notices are repeated | Reading, and the search above |
| Waiving a timely member, also with stale statuses or those of the previous committee | A member lists only those that it does not await itself | Reading, and the seeds below |
| A changed round through omissions | A quorum within the closed set has more weight for its round than for all others | Reading |
| Large reveals that delay the seal's `finalize` votes | The seal is final only 3 to 5 ms later | 120 members, 4,000 pairs, 100 Mbit/s, 4 simulated rounds: the p50 falls from 803 to 717 ms, and from 876 to 791 ms with 5 members down and 1% loss |
| A `close` certificate as the proof of a round or a ballot | Only seal heights have such votes, and ballots accept two kinds | Reading |
| Unbounded work through notices, conflicts or offers | A tally counts each sender once per member. A commit is verified once, and a forger's once per height | Reading |
| A message that is sent before its round is stored | A step is binding if it signs on a new tip, changes the scope or follows a lost round | Reading, and the power losses above |

## Sweeps of fresh seeds

| Version | Seeds | Failures |
|---|---|---|
| First closure with the reservation | 3,000 with drawn periods | 0 |
| The same | 1,200 at 1 s | 1: seed 801187 does not recover. All four members lose stored rounds, and a needed one stays behind. That resembles CO313, and was not traced further |
| All fixes | 1,500 at 1 s | 0 |

## Changed tests

The other changed tests move a fault to the same step of the faster round, or restore a precondition of their attack, and keep their assertions.
Six originals were run on the new code. Five fail, on such a precondition or on the attacker's own late reveal, and one passes. The two changed lab scenarios were only read.
