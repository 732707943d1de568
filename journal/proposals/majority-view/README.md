# Price age under faults: a majority view without a leader

**Read `CHECK.md` too.** As written here, rules 3 and 4 let faulty members cause `no_price`, and can fork an upgrade. `check/combined.patch` has the repaired version,
whose inclusion margin is half of today's. Its gain has not appeared on machines. Rules 6 to 8 and `early-nullify.patch` change no voting rule.

All figures are from `oracle-sim bench` on `wan5`, with 1% packet loss, 20 pairs and 100 µs per packet, unless stated. Cells are p50 / p99 / maximum in ms.
"Today" is 0fe89c5. Δ is the longest one-way delay (112 ms), T the unit (270 ms), and a step is one all-to-all exchange with its CPU time and loss (120 to 160 ms).
Statements marked *argued* or *estimated* were not measured.

## Result

**The benign target is met, and the targets under attack are mostly not.** After a split view 0, members vote once more without a leader, for the entries that most of them froze. That fits into today's idle wait, and costs 75 ms instead of 510.

120 members, 320 rounds, and `--seed 1000`, which no tuning used. `ROTATE` and `ATTACK` are as in `docs/performance.md`, and `SPLIT` is `split-majority-view.json`, an attack written against the new design.

| Workload | Today | `all.patch` | Target p99 |
|---|---|---|--:|
| Healthy, no loss, 80 rounds | 503 / 520 / 538 | 503 / 520 / 538 | 650 |
| `ROTATE --paused 25 --crashed 8` | 1,128 / 1,255 / 1,757 | 1,129 / 1,257 / 1,310 | 1,500 |
| `ROTATE --paused 15 --slow 10 --crashed 5` | 1,131 / **1,974** / 2,041 | 1,132 / **1,296** / 1,351 | 1,500 |
| `--byzantine 39 ATTACK` | 2,394 / 2,615 / 4,012 | 2,291 / 2,432 / 2,962 | 2,500 |
| `--byzantine 39 SPLIT`, 120 rounds | 2,368 / 3,281 / 3,983 | 2,285 / 2,475 / 2,680 | 2,500 |
| Rotating faults, `--byzantine 18 ATTACK` | 2,348 / 3,358 / 5,965 | 2,230 / 2,788 / 5,090 | 2,500 |
| The same, with the attack retuned (`late-proposals-200ms.json`) | | 2,231 / **3,007** / 5,910 | 2,500 |
| `--byzantine 39` scripted, seeds 0 to 7 | 2,147 / 2,434 / 3,516 | 1,789 / 2,437 / 2,803 | 2,500 |
| Rotating faults, `--byzantine 18` scripted, seeds 0 to 7 | 1,777 / 3,194 / 3,661 | 1,416 / 2,622 / 2,847 | 2,500 |

Under attack, count only about 100 ms at p50 and a cheaper faulty leader. p99 there depends on which runs draw a faulty first leader, and the two versions draw different ones. The scripted behaviors often fail to split view 1, so their rows overstate the gain.

**One regression needs a decision.** In the last row the benchmark reports **3 of 26,134 timely reports as not counted**, and none today. No other run omitted one, skipped a round or had a `no_price`.
Each of the three members revealed on time, but honest members of 45 to 51% of the weight froze without the reveal, and 19 to 25% with it. So the majority omitted it, where a leader would have added it.
All three had been on a 1 Mbit/s link under flood in the previous round. I suspect that their connections were still backlogged, so that they were not timely, and did not verify that.

Each patch applies to 0fe89c5 by itself, and `timeline.patch` combines with the others.

## Where today's time goes

`timeline.patch` adds `bench --timeline`. These are median times after the sample, at 120 members and seeds 0 to 7. They reproduce four of the documented rows exactly.
The two rows with scripted Byzantine behaviors differ: p99 2,434 and 3,194 here, against 2,512 and 2,869 in `docs/performance.md`.

| Step, ms | Healthy, no loss | Rotating faults, no split (184 of 320 rounds) | Split seal (131) | Leader fails too (5) | `ATTACK` (318) |
|---|--:|--:|--:|--:|--:|
| Seal: until the freeze | 117 | 359 | 360 | 360 | 462 |
| Idle until `nullify` | | | 272 | 379 | 274 |
| Nullification, proposal sent | | | 135 | 501, with the failed view | 129 |
| Proposal received | | | 78 | 60 | 62 |
| Notarization | 86 | 119 | 115 | 141 | 175 |
| Finalization | 88 | 122 | 132 | 100 | 122 |
| Price: until the freeze | 124 | 271 | 284 | 293 | 375 |
| Idle, nullification, proposal | | | | | 274 + 172 + 68 |
| Notarization | 85 | 121 | 126 | 126 | 162 |
| Finalization | | 123 | 125 | 118 | 125 |
| **Total** | **500** | **1,115** | **1,627** | **2,078** | **2,400** |

- With slow links **42% of the rounds split the seal**, and none splits the price block. So p99 is a split plus a leader that pauses after its announcement.
- In a split the members already know the answer one step after the freeze: the announcements have arrived, and most weight usually holds one set. They then idle for the rest of T and run three more steps.
- The seal's grace interval starts at pulse + lead, 85 ms after the sample. Inflated round trips add 110 ms at each height.
- With a third of the weight not voting, every honest vote is needed, and 1% loss stretches a step from 120 to about 165 ms.
- Under attack the tail is faulty leaders. A late proposal costs about 850 ms, because the proposal timeout and the wait after a quorum add up. An incumbent that is absent once is forgotten, so rotating faults cause new draws.
- A nullification is forwarded only with the next vote. With a bare quorum and a silent leader, a member that lost one vote waits for TCP: in one traced view the honest members started over a range of about 350 ms.

## The floor on paper

G is the grace interval: 270 ms, or 380 ms if a missing member claims to be distant. The totals use Δ per step, and the 85 ms before the seal's grace interval.

| Fault class | Per height | Round | Why |
|---|---|--:|---|
| Healthy | 3 and 2 delays | 460 | The documented propagation bound |
| A missing member, equal sets | G + 2Δ | 1,075 | Inclusion needs G; only a complete price block skips `finalize` |
| Benign split | G + 3Δ | 1,185 for one height, 1,300 for both | One exchange to learn the other sets |
| Byzantine, honest leader, no view 0 for incomplete sets | G + 4Δ | 1,520; 1,740 inflated | But benign rounds then take this long too |
| Byzantine, honest leader, with view 0 | G + max(2Δ, T) + 3Δ | 1,835; 2,055 inflated | The leader must know that view 0 has locked nobody, and hold every timely set |
| Each faulty leader | + 4Δ or more | + 450 | |

A leader path that runs concurrently with view 0 (G + 4Δ) fails on paper, and was not built:

- Reserving view 0 for one objective block removes the hidden notarization. But rotating faults never give that block, so every faulty round would take 1,520 ms plus loss.
- Proposing the plurality block of view 0 is safe against a hidden notarization only without equivocated votes. One double vote selects the other block.
- At a price height, a member that froze every reveal may have made a block final, and must refuse smaller ones. The attacker gives the last reveals to one distant member, and a leader that proposes at a quorum of sets fails.

## The design

`majority-view.patch` has rules 1 to 5, and `all.patch` has all eight.

1. View 0 is unchanged. A member's vote there starts view 1, the **majority view**, which has no leader. Leaders start in view 2.
2. If the votes of view 0 differ, a member votes in view 1 for the **majority set**: every member except those missing from half of the announced weight and from at least W/3.
   It votes once the outstanding announcements cannot reverse any majority, or 9T/16 after its own. It requests a missing entry from the nearest announcer, and follows a third of the votes as in later views.
3. *Voting rule.* In view 1 a block may omit a member of the own frozen set if announcements of at least W/3 lack it. That does not apply to a member that froze every reveal. Leader views keep today's inclusion rule.
4. *Voting rule.* Views 0 and 1 end together. `nullify` in view 1 forbids `finalize` in both, a certificate of either starts view 2, and the nullification of view 1 releases a lock from either. A later `notarize` prevents `finalize` only if it is for another block.
5. A disputed view 1 ends at a fixed time: 3T/4 after the latest possible freeze. It fills today's idle wait, and faulty members cannot extend it.
6. A member keeps up to 4 incumbents. One that is absent keeps its rank, one that fails or is late is removed, and one that succeeds moves to the front.
7. A leader view in which a quorum has voted ends 7T/4 after its start at the latest.
8. A member forwards a nullification to its 3 nearest members at once.

There is no new message, and no change to `wire.proto`, `chain` or the formats. A round that view 1 decides has an ordinary `finalize` certificate.

**Agreement** (argued). Today's proof does not use the certificate that starts a view. Let B be finalized in view v. More than W/3 of honest weight has cast `finalize`, had cast no later `notarize` for another block, and is locked.
If v is 0 or 1, those members are in view 2 and never nullify view 1, so no nullification releases them. The first later notarization of another block would need one of their votes.

**Fast finality** (argued). The members that froze the complete set are exempt from rule 3, so today's argument is unchanged.

**Inclusion** (argued). Within budget the members that are not timely and honest hold less than W/3. So announcements of W/3 include a timely honest member's, and its set has every timely entry.
A timely honest voter therefore never omits one, and every quorum has such a voter.

**Progress** (argued). Once a quorum has frozen, each honest member nullifies view 1 after a timeout or holds a notarization, which it forwards. From view 2 on the protocol is today's.

**Size.** The protocol packages grow by 167 lines (4,697 to 4,864 without tests and generated code), 57 of them in `consensus`. The majority view alone adds about 140. I did not find a smaller design that is as fast.

**Costs.**

- The margin beyond the budget is thinner. Today a timely report is lost only if more than W/3 of *honest* weight lacks it. In view 1, a faulty weight just below W/3 plus one honest member that missed the entry and its repair can suffice, with precise timing (argued).
- A late entry that a minority holds is now omitted, where a leader would have added it. With 5 of 60 members on 1 Mbit/s links, the median round counts 55 instead of 58.
- An attack that does not inflate round trips gains 50 to 80 ms per round, because view 1 ends 42 ms later than today's view 0. One that inflates them loses about 100 ms, and remains the slower one.
- Under attack the modeled CPU time grows by 15% (344 to 397 ms per round), and the traffic by 12%.

## Variants

These ran on 60 members and seeds 0 to 7, with 320 rounds unless stated, and with the counts of faulty members scaled. p99 is then the fourth slowest round, and moves by several hundred ms between seeds.

**The majority view depends on how slow the slow links are.** It fails when an entry reached almost exactly half of the weight, because one lost or late announcement then reverses the result. The round falls back to a leader.

| `--slow-delay` | 50 ms | 100 ms | 150 ms | 200 ms | 300 ms |
|---|--:|--:|--:|--:|--:|
| Today, p50 / p99 | 1,536 / 2,294 | 1,125 / 2,180 | 1,101 / 1,705 | 1,560 / 2,183 | 1,098 / 1,763 |
| Prototype of rules 1 to 7 | 1,187 / **1,706** | 1,121 / **1,704** | 1,100 / 1,279 | 1,168 / 1,320 | 1,098 / 1,268 |
| Its rounds that need a leader | 13% | 6% | 1% | 1% | 0 |

| Change, by itself | Workload | Without | With | Verdict |
|---|---|--:|--:|---|
| Majority view | Rotating, 120 members, p99 | 2,054 | 1,333 | **Kept** |
| The same, waiting for a quorum of announcements | The same | 2,054 | 1,844 | Failed: one lost announcement blocks a bare quorum |
| Voting as soon as the majority is settled, not only on the timer | Rotating, p99 | 1,935 | 1,268 | Kept |
| Requesting the majority's missing entries | Rotating, 200 ms, p99 | 1,681 | 1,320 | Kept |
| Preferring the complete price block if any member froze it | 5 slow members, 60 ms, 160 rounds, p99 | 1,642 | 1,563 | Deleted: within the noise. It may matter for stalled VMs |
| A longer view 1 (9T/8), with or without a longer wait | Rotating, 50 ms, p99 | 1,706 | 1,780; 2,095 | No gain |
| Near a tie, follow the first candidate's vote; view 1 of 3T/2 | Rotating, 50 and 100 ms, p99 | 1,706; 1,704 | 1,632; 1,737 | Rejected: only 1% of the rounds need a leader, but following is slow, and an attacker gains the longer view |
| Extending view 1 while its votes agree | `ATTACK`, p50 | 2,187 | 1,954 | Rejected: only this attack misses. One abstaining honest member costs Δ more (argued) |
| `nullify` after T/2 in today's view 0 (`early-nullify.patch`) | `ATTACK`, p50; rotating, p99 | 2,271; 1,763 | **2,031**; 1,924 | The best p50 under attack, from one line. It does nothing for benign p99, and excludes the majority view. Not searched for attacks |
| 4 incumbents instead of 1 | Rotating and `ATTACK`, 40 members, 1,200 rounds, p99 / maximum | 2,703 / 3,909 | 2,632 / 3,498 | Kept; a small gain. Today 3,008 / 4,256 |
| The limit of 7T/4 | The same | 2,632 / 3,498 | 2,626 / 3,037 | Kept |
| Forwarding the nullification (rule 8) | First round of 64 runs of `ATTACK`, p90 / maximum | 2,990 / 3,819 | 2,854 / 3,030; **2,872 / 3,487** with the delay retuned | Kept. Much of the first figure is the attack missing. Today 3,183 / 3,963 |
| Rule 8 on today's code (`forward-nullification.patch`) | The same, not retuned | 3,183 / 3,963 | 3,050 / 3,557 | Independent of the rest |
| No view 1 at the price height after a seal that needed a leader (`all-and-skip.patch`) | `SPLIT`, 160 rounds | 2,144 / 2,261 | 2,074 / 2,263 | Optional: p50 only |
| Sending to the farthest member first | Healthy, p50 | 487 | 484 | Dropped. I expected 10 ms per step |

Rejected on paper: a member that declares itself late cannot know of a link that slows down after its last measurement. A test on the estimated send time narrows the window of a split, and does not close it.
Sealing only prompt members does not shorten the price height, because its missing members pause after their commit.

## Checks

| Check of `all.patch` | Result |
|---|---|
| `oracle-sim run --seeds 20000` | **1 failure**, seed 11287, `recovery`; see below |
| `oracle-sim search`, 2 minutes; 3 more without rule 8 | 8,984 and 20,668 runs, no violation |
| `oracle-sim slowest`, 10 members, 150 s on each version, without rule 8 | p50 2,020 (`slowest-found.json`); today 2,147. At 60 members with loss, the slowest p50 of all attacks tried is 2,187; today 2,271 |
| `go test` of `internal/protocol/...` and `internal/faulttest/{sim,adversary,byzantine,workload}` | Pass. Four tests are new, and others have new view numbers. The leader tests now drop the votes of view 1, and use another draw seed |

Seed 11287 appears to be a gap in the checker that the new schedule exposes. A member with lost votes loses power between storing a round and resetting its log, so `recovery.New` voids its bound and it sits out again.
The checker's `votingHeight` does not model that. The stalled height never reaches a vote. I read the trace and the code, and did not reproduce it on 0fe89c5.

**The checker changed.** Its `inclusion` check also accepts a block that view 1 could have notarized, if each omitted member is missing from frozen sets of at least W/3, faulty weight included. The check that every timely report counts is unchanged. The adversary is unchanged; the scripted behaviors should learn to split view 1.

**Unverified or missing:**

- Real processes, machines, 400 pairs, `cities30`, clock skew at 120 members and mass pauses were not measured. Faults started at most 500 ms after the sample; `timeline.patch` has `--fault-window` to vary that.
- The model in `spec/`, `oracle-sim mutate`, the other packages' tests and the documents were not run or updated.
- `p2p.ProtocolVersion` must be raised. Rule 4 is unsafe at a height that holds votes of today's version, which may cast `finalize` in view 0 and `nullify` in view 1. The upgrade must not resume such a height under the new lock release.

## Reachable targets

| Class | Reachable p99 | Condition |
|---|--:|---|
| Healthy | 650 | Unchanged |
| Crashes, pauses and links that are 150 to 300 ms slower | **1,500** | Measured in simulation, with about 200 ms to spare. Not run on machines |
| Links that are 50 to 100 ms slower, at 1 Mbit/s | 1,800 | Ties need a leader |
| A Byzantine third | 2,500, narrowly | Only while under 1% of the rounds draw a faulty leader. Each run draws its first leader anew, so 40-round runs are close to that limit |
| Byzantine members and rotating faults | **3,200**, not 2,500 | Two honest leaders already take 2,230 to 2,400 ms, and one failed view adds 450 to 700 |

No design with two agreements that I could find has room for a failed view within 2,500 ms: the floor with a leaderless view 0 is 2,055 ms before CPU time and loss.

**The remaining route is to remove the second agreement** (estimated, not built). Each commit would carry its report under threshold encryption to the height, and each reveal one decryption share.
The counted set would then follow from the seal, so the price height would need no grace interval and no leader: about 430 ms in the worst case.
From the seal times measured here, that gives a p99 of about 1,160 ms under rotating faults, 1,700 under `ATTACK`, and 2,300 with both.
It needs a weighted distributed key generation for each committee, and the seal's votes must bind the ciphertexts. That is a much larger change than these patches.
