# One agreement, or a closure

**Problem.** A round decides two blocks, and the reveals waited for the first. That is five one-way delays when healthy (p99 505 ms, against a target of 500), and two led heights under attack.

**Decision.** The seal keeps its agreement, and that leaves the critical path whenever no awaited commit is missing. Members reveal on a [closure](../docs/internals/protocol.md#closing), beside their `finalize` votes.
Headers, transcripts, ballots, the audit, the SDKs and the contracts are unchanged. It adds about 390 lines.
**Dropping the agreement would gain another 0.5 to 1 s under attack, and that was not built.** The sections below say why.

## Results

`oracle-sim bench --runs 1 --rounds 30 --period 1s`, with the flags of [overlap.md](overlap.md): 120 members, 400 pairs, five regions, 100 Mbit/s. Cells are the price age's p50 / p99 in ms.
Each is one seed, so p99 is nearly the slowest round. The prototype's column is from its own report, against 9cdf2d5 and without overlap.

| Workload | Before | Closure | Prototype |
|---|---|---|---|
| Healthy | 497 / 505 | **409 / 413** | 405 / 406 |
| 5 crashed | 500 / 510 | **415 / 418** | Not run |
| Two stalls | 653 / 1,025 | **600 / 909** | 656 / 911, against 744 / 1,026 |
| Mixed | 1,246 / 1,856 | 1,246 / 1,855 | 999 / 1,744, against 1,270 / 1,740 |
| `slow-late-proposals` | 2,693 / 2,911 | 2,735 / 2,864 | 1,259 / 1,811, against 2,222 / 3,208 |
| `slow-entries-with-one-holder`, first build | 2,608 / 3,245 | 2,474 / 2,816 | Not compared |
| Scripted third, seeds 0 and 1 | 2,429 / 2,836; 2,385 / 3,549 | 2,153 / 2,911; 2,375 / 3,017 | 1,639 / 2,211, against 2,125 / 2,810 |
| 4 rounds at 2 s without loss: 39 crashed | 583 / 608 | **471 / 492** | 464 / 484 |
| The same: 4,000 pairs | 799 / 829 | **714 / 739** | Not run |
| The same: 300 members, 10 crashed | 536 / 544 | **454 / 463** | Not run |

No run skipped a round, lost a price or omitted a timely report. The first six rows precede the shorter led views of a price height, with which both `slow-` attacks take about 2,370 / 2,790. **The targets for mixed faults (1,400 ms) and attacks (2,000 ms) are missed.**
On the first build, one failed view under `slow-late-proposals` left a backlog that never drained (3,600 / 4,920). It was a price view with an honest leader. I did not trace it further, and the later build's run has none.

The first build, with ten real validators on emulated `wan5` links, at 1 s for 30 rounds, alternating on a loaded machine:

| | p50, ms | p99, ms | CPU per round, ms |
|---|---|---|---|
| Before | 494, 493, 492 | 524, 542, 585 | 23.7, 25.8, 23.9 |
| Closure | 417, 435, 420 | 451, 506, 454 | 25.5, 26.1, 25.0 |

The cost is one more BLS share and one more pairing per round: 1.7 ms of modeled CPU, and 3 kB. The closure replaces the finalization in the reveal's packet, so there is no further step from all to all.

## What each part gains

| Part | Without it |
|---|---|
| `close` votes | The healthy gain of 88 ms is lost |
| Absence notices | One member that is down prevents every closure: 500 ms instead of 415 with 5 down |
| Omitting equivocators | Members that have closed on different commits of one author refuse every seal, for ever |
| The notarization travels with the closure | A member that must fetch the seal fell one more delay behind, and missed the next round at a period of 5 s |
| Leaders request conflicts, and notices repeat | One lost offer or notice can fail every view, because nobody requests state while the views advance |
| Answers to block requests carry the proofs | A member that lost the proposal could not vote. Under the scripted third, 2 of 30 seals then failed with an honest leader, and p99 was 3,442 ms instead of 2,911 |
| A blocked seal restarts | Absent members and equivocators of W/3 together halt the chain, also after the absent ones return |

## The most that other designs could gain

`variants/seal-bounds.patch` adds three unsafe shortcuts, which pay nothing for eligibility. `BOUND=notarized` reveals on any notarization. `frozen` also reveals once a quorum has announced, and keeps the agreement.
`oracle` then decides the seal through shared memory, and so bounds every design with one agreement. These are 40 members for 100 rounds at 1 s, with seeds 1 and 2, and the faults scaled by a third.

| Workload | Before | Closure | `notarized` | `frozen` | `oracle` |
|---|---|---|---|---|---|
| Mixed | 984 / 1,627; 951 / 1,556 | 984 / 1,319; 948 / 1,344 | 879 / 1,444; 856 / 1,670 | 876 / 1,427; 856 / 1,260 | 875 / 1,440; 853 / 1,288 |
| `slow-late-proposals` | 1,946 / 3,084; 1,768 / 2,247 | 1,931 / 2,506; 1,897 / 2,429 | 1,748 / 3,038; 1,607 / 1,976 | 1,664 / 2,309; 1,531 / 1,756 | 1,237 / 1,606; 1,151 / 1,451 |
| `slow-entries-with-one-holder` | 2,115 / 3,172; 2,149 / 2,706 | 2,108 / 2,527; 2,125 / 3,441 | 2,001 / 2,620; 2,024 / 2,359 | 1,955 / 2,355; 1,947 / 3,704 | 1,579 / 1,752; 1,058 / 1,716 |
| Scripted third, seed 1 | 1,959 / 2,463 | 1,913 / 3,112 | 1,664 / 2,336 | Not finished | Invalid: no round had a price |

The p99 of these rows is a draw of leaders, and differs by a second between equal designs. By p50, no design gains over 110 ms under mixed faults. Under attack, revealing early gains 100 to 300 ms, and only dropping the agreement gains more.
So the target of 2,000 ms under attack probably needs that, or faster led views.

## Why not the prototype

`variants/one-agreement-prototype.patch` applies to 9cdf2d5. It reveals once a quorum has frozen, and a reliable broadcast (echo, then ready) decides which commits may count. I did not port it, for these reasons, which are arguments and not measurements:

1. **Its `no_price` is inherent.** Suppose that one vote of a plain quorum releases the reveals, and the faulty members then stay silent. An honest member cannot tell whether a set S or a set S' was notarized for somebody, so only their common commits are safe.
   With one late link that can be less than a quorum. The cure is to vote only once a quorum of commits is known to be eligible, which costs the delay that the design saves.
   The closure has the same limit, and applies it only to members that a quorum has not awaited.
2. **Echoes must bind each commit.** A set hash is useless to a receiver that lacks one commit, so an echo has 12 bytes or more per member. On the slow path each member then sends 170 kB at 120 members, and 12 MB at 1,000. A list of who is absent needs no binding.
3. **Attribution and the round number need the seal.** Without it, the price block must also agree on who committed, and blocks of one height can have different rounds. Stale seals, handovers and a restart's complete ballot all rest on one final seal.

Its failing seed was not traced, since that code is not used. The closure keeps today's rule of eligibility: a reveal opens a commit of the final seal.

A later attempt should start from the closure and not from echoes: list at the freeze whoever is missing, fetch what any member has announced, close, and let the price block carry the seal.
That costs two or three delays after the freeze, against about seven for a led seal.

## Wrong guesses

| Guess | Fact |
|---|---|
| `close` need only name the round, so that different sets can close together | **It broke secrecy.** Each closed member can hold another commit of one faulty author, and a notarization needs only one of them. The author could choose among 41 reports after a reveal. My checker and my search both accepted that |
| Omitting an absent member is the same as its withholding a reveal | It was not suspected, so a last revealer could abort without a trace. No member now closes on a commit whose author is listed |
| A higher p99 under the scripted third is a draw of leaders | It recurred in three runs of three, and the timeline showed honest views that lacked one to three votes. That was the lost proposal above |
| A notarization of all commits is enough ([an earlier attempt](latency-variants.md)) | An equivocator replaces its commit in a later view. Refusing that needs the omission and its proof |
| Notices of W/3 can waive a member without the statuses of a quorum | The faulty members and one failed link would then exclude an honest one. That is the prototype's `no_price` again |
| Voting before the grace interval ends, with inclusion checked at `finalize`, saves a delay at both heights | A member that has not finalized cannot tell whether the block is decided, so it must accept it. Not built |

[A model-made review](review-closing.md) found the first two, and a second path to the second. Each has a test in `closurechoice_test.go` or `closurerelay_test.go`.

## Checks

- [Two exhaustive searches](../spec/README.md#closing) run on package `signing`. The search for progress reaches the blocked seal, and only with a notice that lists an honest member.
- The adversary has two new tactics. Without rule 3, the first one finds a violation of secrecy within 150 runs, and `commit-after-a-closure-is-proposed.json` stores it. Its first version found none, because it proposed only commits that members had frozen.
- With the fixes of the first two findings, 2,494 searched attacks and 2,500 fresh seeds with drawn periods passed. With all fixes of the review, 2,200 passed at each of 1 s and 500 ms, and 1,200 with drawn periods.
  After the fix for lost proposals, which was not reviewed, 800 passed at 1 s and 800 with drawn periods.
- Mutation of the new rules left 8 of 201 mutants. Tests were added for them, and the mutation was not repeated.
- [The changed tests](replaced-tests-closure.md) keep their limits.

## Limits

- One awaited member without a commit prevents the closure. So a paused member costs that round its gain, and a faulty one can cost every round's.
- An equivocator that a leader omits is neither sealed nor suspected in the header. Members keep the evidence against it.
- A member that returns between the tick and the commits of a round may be omitted from it.
