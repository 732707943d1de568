# One recorder and one checker for the lab and `oracle-check`

## The problem

Both tools ran real processes, recorded clients and checked the record. They had two record formats, two models of faults, and two functions for each of
13 invariants. A design review found seven pairs that even shared a name. The pairs had drifted apart: only the lab knew that two faults can halt the chain together,
only `oracle-check` rebuilt a whole header from its reveals, and the lab verified certificates and commits with the product's own code.

## Options

| Option | For | Against | Result |
|---|---|---|---|
| 1. Keep both records, and translate each into a model that shared checks read | Recording cannot get slower | Three representations instead of two. The lab's record holds verdicts instead of reveals, so its validity check stays a second one | Not built |
| 2. The lab uses the recorder of `oracle-check` unchanged | Least code | That recorder hashes every JSON body. `read-load` has 10,000 subscribers, so at about 100 kB a round it would hash 1 GB per round. The price age would be that of JSON streams, not of the SDK's binary ones | Not built |
| 3. One record format, with a short *receipt* for a round that a timed client has verified. Everything else is recorded in full. The lab describes its faults as a timeline | One checker, and no work is added while the price age is measured | The record holds every transcript. The timeline needs the lab's richer faults | Chosen |

The lab's history now corresponds to the hosts' logs of `oracle-check`: both become a `verify.Timeline`. `lab/report` only builds that timeline, and measures.

## Where each check went

All functions in the last column are in `check/verify`. `checks.go` lists each with its row and its invariant.
`TestMutatedRecordsAreRejected` fails unless some altered record violates every entry of that list. The lab's `TestMutatedHistories` and `TestMutatedRounds` keep their cases.

| Promise | The lab had | `oracle-check` had | Now | Which rule applies |
|---|---|---|---|---|
| Certificates | `AuditRound`, `verifyPrice`, and failed receipts in `checkAgreement` | `checkCertificates` | `checkCertificates` | Independent code for both. A receipt carries its client's verdict |
| One value per round | `checkAgreement` | `checkAgreement` | `checkAgreement` | Also one value per height, now in the lab too |
| `skipped` and `unknown` | `checkAbsences` | `isGapJustified` | `isGapJustified` | The check's, which also tests `next_round` |
| Hash chain | `checkChain`, `checkLink` | `checkOrder` | `checkOrder` | Equal. It also links a base after the last certified round, as the lab did |
| Stream order | `checkStreams` | `checkOrder` | `checkOrder`, through `followsRound` | Equal |
| History root, last priced round | `checkAccumulatedState` | `checkHistory` | `checkHistoryRoots`, `checkLastPricedRounds` | The lab's, which covers uncertified bases |
| Commits and reveals | `checkEligibility` | `checkEligibility` | `checkEligibility` | The check's, which adds the seal's quorum and median round |
| Transcript is served | `checkChain` | `checkEligibility` | `checkTranscriptsServed` | A power loss exempts, unless `keeps_unsynced_data` is set, as in the lab |
| Results follow from reveals | `checkValidity`, sealed bits | `checkMedians` | `checkMedians` | The check's: the whole header, with its timestamp, suspects and committee schedule |
| Honest range | `checkValidity` | `checkHonestRange` | `checkHonestRange` | The check's, with `low` and `high`. A trace decides exactly who was Byzantine |
| Own commits | `checkReports` | | `checkOwnCommits` | Needs traces |
| Release of salts | `checkSecrecy` | | `checkReleases` | Needs traces |
| Leaks to logs and metrics | | `checkSecrecy` | `checkOutputs` | Needs the hosts' logs |
| Timely entries | `checkEntriesIncluded` | | `checkEntriesIncluded` | Needs traces. It has one new exemption, below |
| An estimate for each pair | `checkPairsEstimated` | `checkInclusion` | `checkPairsEstimated` | Abstentions come from traces if there are any, else from reveals |
| Served rounds survive | `checkChain` | `checkDurability` | `checkRoundsKept`, `checkFinalHistories` | On some node for both tools. On every node only for `oracle-check`, because a scenario may end with nodes down |
| No regression at a node | `checkNodeReads` | `checkNoRegression` | `checkServedRoundsStay` | The check's: a wiped node must mark an older round stale, and a 404 counts |
| Members count again | `checkRecovery` | | `checkMembersCountAgain` | New for `oracle-check`, which allows for the documented fence of a restarted member |
| Due rounds | `setDeadline`, `findQuorum` | `isDue`, `hasHealthyQuorum` | `getSchedule`, `findHealth` | One function. The effects `clock` and `clock_skew` keep their different allowances |
| Deadline | `checkDeadlines` | `checkDeadlines` | `checkDeadlines` | If the record has receipts, only they count, as in the lab |
| Failed reads | `checkNodeReads` | `checkAvailability` | `checkAvailability` | Both rules: a healthy member or gateway, and any running node that holds a round |
| No round without a quorum | `checkPartitions` | `checkHalt` | `checkHalt`, `findHalt` | The lab's, which combines faults and follows bridges |
| Last round in a halt | `checkNodeReads` | `checkLastValue` | `checkLastValue` | A missing response also fails, unless a fault affects the clients |
| Timestamps | `checkFreshness` | `checkTimestamps` | `checkTimestamps`, `checkTracedTimestamps` | Against the reveals for both tools, and against traced instants if there are any |
| Handovers | `checkLink` | `checkRotation` | `checkHandovers`, `checkRotation` | The epoch boundary for both. The rest needs the deployment's one change |
| Evidence | `checkEvidence`, `verifyEvidence` | `checkEvidence` | `checkEvidence`, `checkEvidenceLists` | The lab's time limit, on every proof and with independent code |
| SDK reads | `checkReads`, `checkAgreement` | `checkSDKReads` | `checkSDKPrices`, `checkSDKOrder`, `checkSDKErrors` | No margin for a client that stamps its own reads. Both rules for errors |
| Memory | `checkMemory` | `checkMemory` | `checkMemory` | The timeline sets the limit: the lab's is tighter, and the check's probes flood the nodes |
| The other 24 rows | | `no-guess` to `injection` | Unchanged | The lab omits them: they need a market without arbitrary faults, consumer programs or probes |

### Where a rule is less strict than one of its predecessors

Three rules of `oracle-check` would raise false alarms under the lab's scenarios, and now have an exemption that no correct node can do without:

- A round is not due while the *previous* committee lacks a quorum and has not published its handover.
- A wiped node may serve an older round, marked stale, until it is healthy and connected to a quorum. Before, it had only the fault's own span, even during a halt.
- `last-value` requires no answer from a node that has served no round since its start or its last wipe.

Four things changed for the lab:

- Times of faults, deadlines and HTTP requests have a resolution of 1 ms instead of 10 µs. Traced steps, receipts and SDK reads keep 10 µs.
- A failed read in a partition with a bridge is a `failure` instead of a `partition` violation, because a quorum is not impossible there. The run fails either way.
- A fetched round with an invalid certificate violates `agreement` too, not only `durability`.
- Rounds are fetched only from nodes that are honest at the end. Before, a Byzantine node without `lie_api` could be asked.

## What is still double

- **Supervising processes.** `lab/harness` runs nodes with hooks, and `check/host` runs the released binary as an operator would. They share `inject` and the scenario parser.
- **Streams.** The lab's clients read binary frames and use the SDK, because the lab times them. The check's read JSON with independent code. All single requests go through `recorder.Client`.
- **Accuracy.** The rows `accuracy` and `bounds` fail on any miss of 50 bps against true prices that the recorder fetched. The lab counts such misses, and a scenario bounds the count.
- **Injection and exits.** The lab counts each fault's effects in its hooks, and `oracle-check` infers them from answers.

## Lines, without tests

| Package | Before | After |
|---|--:|--:|
| `lab/check`, now `lab/report` | 2,849 | 1,871 |
| `lab/record`, now `lab/clients` | 693 | 602 |
| `lab/history`, `lab/harness` | 1,444 | 1,316 |
| `check/verify` | 2,280 | 3,650 |
| `check/record`, `check/recorder`, `check/proof` | 1,850 | 2,104 |
| Total | 9,116 | 9,543 |

The review expected 2,000 lines to go, and that guess was wrong: the total grew. Less of the code was the same logic twice than the shared names suggested.
Much of the lab's checker was its fault model and its checks of traces, which the other tool did not have and which had to move. The receipts, the interface for measurements
and the translation of the lab's faults are new. The gain is one definition of each promise, and stricter checks in both tools.

## Two false alarms of the lab, and one of the merge

`production-mixed` scaled to 12 validators is far beyond the budget. Both checkers reported `inclusion` in the same four rounds of it, for two reasons.

1. **The tracer kept discarded entries (LB2).** After a restart of the chain, a freeze still listed the entries of the abandoned incarnation. The tracer now keeps entries by height and incarnation.
2. **The check predated the rule Omit.** A member that has not ticked the newest published round is not awaited, and once a quorum's notices list it, the seal omits its commit even if that arrives.
   In the two remaining rounds, the omitted members had restarted and were still reconnecting at the tick of the newest published round.
   **This check was replaced by a weaker one.** At seal heights only, it exempts an author that had a fault of its own between that tick and its own commit.
   `TestMutatedHistories` has the exempt case, and three that still fail: a fault before that tick, a fault after the commit, and an omitted reveal.
   A [review](review-late-votes-and-checker.md#the-merged-checker) has since narrowed the exemption.

The first version applied the lab's rule "counts again within three due rounds" unchanged to `oracle-check`. On a run at a period of 1 s it reported four wiped members, which signed again after 12 s.
The manual allows a fence of a period plus twice `max_clock_skew`. The rule now allows that, unless the timeline sets `has_short_fences`, as the lab's does.

## Equivalence on real runs

A temporary program converted each new record into the old history format, with the old audit of every round. Both checkers then read the same run.
The comparison ran before the exemption for the rule Omit was added.

| Runs | Verdicts | Differences |
|---|---|---|
| 30 runs of the lab: the five of `make lab`, `upgrade-small` from release 0.2.2, `small-byzantine` on three hosts over loopback, and 23 runs of fault scenarios scaled to 12 validators, two of them market scenarios | Both pass 25 and fail 5, with the same invariants in the same rounds | Of 35,288 fields of `report.json`, apart from `cases` and the texts: `recovery_ms` by under 1 ms in 17 runs, one staleness by 1 ms, and whether `partition` is shown in 2 runs |
| `oracle-check --schedule short` on loopback: 12 validators, 2 standbys, 2 gateways, 2 recorders, upgraded from 0.2.2, without clock steps or external faults | Equal in every row | Four rows have other case counts. `verify` takes 3.5 s instead of 5.4 s, because `Committee.Prepare` decompresses each key once |
| Five records of `oracle-check` from the old recorder, at periods of 100 ms, 1 s and 30 s | Equal in every row, after the correction for the fence | |

The comparison found two mistakes of the merge at once. The staleness ignored the rounds after the plan's last one, and a well-formed empty list counted as a case of `evidence`.

One later run had the full size: `production-attack` with 120 validators, at a period of 15 s and with 100 pairs, so that 4 cores could carry it. Both checkers passed it, and its 1,402 fields were equal.

## Cost

All runs had 4 cores of a shared machine, and alternated the two versions.

| Measurement | Old | New |
|---|---|---|
| Price age p50, 20 validators, `wan5`, 400 pairs, 6 runs each | 426 to 430 ms | 425 to 434 ms |
| Its p99 | 441 to 450 ms | 437 to 468 ms |
| CPU per validator and round | 31.1 to 33.7 ms | 30.9 to 33.6 ms |
| Read latency p50 and p99, 4,000 reads a second beside 1,000 subscribers, 3 runs each | 0.75 ms; 4.6 to 5.4 ms | 0.78 to 0.81 ms; 5.3 to 5.6 ms |
| CPU to check 20 synthetic rounds of 120 validators and 4,000 pairs, 3 runs each | 14.0 to 14.7 s, including the decoding of the record | 2.7 to 2.9 s to write (wall time), and 15.9 to 18.3 s to check (5.7 to 6.3 s of wall time) |
| Size and peak memory of those 20 rounds | The reveals were not kept | 48 MB on disk, and 761 MB in memory |

The new version's price age was higher in five of the six pairs of runs, by 0.6 to 4.4 ms. It follows each run's wait for a core, and I found no cause in the recording.

The first version wrote transcripts of 10 MB into the record's one zstd stream. That took 9.0 s to write and 3.4 s to read for the 20 rounds, all on one core.
A large body is now compressed by itself, outside the writer's lock, and a body without a certificate is not parsed. Together these gave 3.2 s and 1.9 s under the same load.
