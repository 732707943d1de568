# Independent tests after 0.3.0

Six testers, all models, tested the code that followed release 0.3.0. Three tested 4d6aa207, and three reviewed the fixes after it.
They ran the unchanged programs as separate processes on one machine, beside mocks or the market simulator. [The list of bugs](bugs.md) has the state of each find.

A *lead* is a suspicion or a single observation without a reproduction. A lead is marked **Closed** only if a later commit has changed its cause, which was judged from the commits alone. No lead was run again, and *Open* means that no commit is known to close it.

| Part | Commits | Finds |
|---|---|---|
| [The core](#the-core) | 4d6aa207 | CO700 |
| [Clients and connectors](#clients-and-connectors) | 4d6aa207 | SO700 to SO707, CL700, CL701 |
| [The operator's tools](#the-operators-tools) | 4d6aa207 | OP700 to OP705, OP707, OP708 |
| [Recovery](#review-of-the-validators-recovery) | Up to e884a6b2 | CO750 to CO755 |
| [Price rules and engines](#review-of-the-price-rules-discovery-and-engines) | Up to e426da39 | SO750 to SO752, SO754 to SO757 |
| [Contracts and SDKs](#review-of-the-contracts-the-relayer-and-the-sdks) | a37a63f3 and 5252ad66 | EV750 to EV754, CL750 to CL752 |

OP706, SO753 and SO758 are unused. SO707, CO751 and CL751 are still open, in whole or in part.

## The core

No run showed a fork, two values, a wrong certified result, or a lost round without the loss of a third of the disks.

### Recorded histories

17 runs, with the seeds 701 to 717, had 276,285 requests, 3,871 rounds, 251 handovers, 153 restarts and 72 orphans, with 4 to 7 members.
Two runs had a period of 30 s, twelve of 1 s, and one each of 0.3, 0.5 and 10 s. Eight aimed faults into restarts and handovers with honest members, and one did so beside Byzantine ones.
Four runs had Byzantine members from `oracle-lab byzantine`. There were 34 power losses, on a loop-mounted ext4 image.
The other faults were kills, pauses, partitions, wiped, old and damaged disks, lost logs, starts from checkpoints, and clocks up to 14 s apart.
Up to eight clusters shared 3 cores. The checker verifies signatures only through the recorded `oracle` commands.

The labels number the promises in the testers' own list, which is not part of this repository. B is the original requirements, P the protocol, R recovery, S storage, A the API, C the clients, and E the contracts.

| Promise and check | Checks | Flagged |
|---|--:|---|
| A1 Merkle path | 70,516 | 0 |
| A1 pair list | 1,678 | 0 |
| A1 results root | 30,364 | 0 |
| A1 unlisted pair | 9,711 | 0 |
| A1/A15 numbered round | 11,495 | 0 |
| A10 stream | 35,637 | 0 |
| A10 stream omits no served base | 185 | 0 |
| A10 stream resumes | 169 | 0 |
| A11 binary and compact | 9,956 | 0 |
| A12 answer is certified | 143,266 | 0 |
| A12 uncertified base has no price | 387 | 0 |
| A12 unknown | 1,992 | 0 |
| A13 history proof | 3,428 | 0 |
| A13/S8 handovers and restarts | 2,966 | 0 |
| A15 latest is no-cache | 114,242 | 0 |
| A16 follower deadline | 1,960 | 0 |
| A2 fresh round is not stale | 571 | 0 |
| A2 old round is stale | 155,816 | 0 |
| A3 error code | 38,474 | 0 |
| A3 min_round | 6,589 | 0 |
| A3 well-formed JSON | 261,851 | 0 |
| A4/S10 never listed or priced | 6,123 | 0 |
| A5 time | 8,775 | 0 |
| A5/A12 time hides no orphan | 6,686 | 0 |
| A6 last_priced | 9,284 | 0 |
| A6 last_priced is answered | 33 | 5 (seed 706), 10 (seed 707), 10 (seed 716), 8 (seed 717) |
| A6 last_priced_round | 679 | 0 |
| A7 average | 4,154 | 1 (seed 712) |
| A7 average never changes | 4,670 | 0 |
| A8/S10 candle | 48,907 | 14 (seed 712) |
| A9/S10 series | 9,270 | 10 (seed 712) |
| B1/P1 one value | 229,827 | 0 |
| B1/P1/R2 one header | 120,108 | 0 |
| B2 honest range | 19,382 | 0 |
| B2/P2/P3/P4 aggregation | 19,732 | 0 |
| B2/P5 reveal opens commit | 16,981 | 0 |
| B3/A1 base gets its certificate | 821 | 0 |
| B3/A15 range | 11,020 | 0 |
| B3/P7 certificate | 120,108 | 0 |
| B3/P7 no regression | 128,558 | 0 |
| B3/P7 served round stays | 3,871 | 0 |
| B3/S3/A16 final history | 135 | 0 |
| B4 no_price | 673 | 0 |
| B4 priced | 1,225 | 0 |
| B4/P15 deadline | 5,378 | 0 |
| B4/P15/P16/R3 no lost round | 1,227 | 2 (seed 716) |
| B5/P9 last round is readable | 3,741 | 0 |
| B5/P9 no round without a quorum | 69 | 0 |
| C1/C11 no false alarm | 18,384 | 0 |
| C1/C2 certified value | 9,865 | 0 |
| C12 truncation is real | 10,880 | 0 |
| C16 audit | 3,576 | 1 (seed 702) |
| C2/C15 stale or unpriced fails | 7,232 | 0 |
| C3 no regression | 7,232 | 0 |
| C4 subscription | 3,394 | 0 |
| C4 subscription omits no served base | 19 | 0 |
| C4 subscription resumes | 16 | 0 |
| C5 latest read succeeds | 1,243 | 0 |
| C6 history | 862 | 1 (seed 712) |
| C6 requested round | 1,572 | 0 |
| C6/C8 average | 907 | 1 (seed 712) |
| C7 candle | 2,299 | 0 |
| C8 rate | 3,439 | 0 |
| E7 after_ms | 2,490 | 0 |
| P10 timestamp | 20,799 | 10 (seed 703) |
| P12 evidence names a faulty member | 1,537 | 0 |
| P12 no evidence | 898 | 0 |
| P13/B8 committee change | 3,852 | 0 |
| P14 inclusion | 5,334 | 0 |
| P16/R1 recovery time | 109 | 2 (seed 703), 1 (seed 708), 1 (seed 711), 2 (seed 716) |
| P16/R1/R5 rounds resume | 17 | 0 |
| P17 new member | 44 | 0 |
| P5/B8/S6 seal | 3,852 | 0 |
| P8 hash chain | 3,818 | 0 |
| P8 header hash | 120,495 | 0 |
| P8/R2/S10 skipped | 324 | 0 |
| R1/S4 no exit | 1,407 | 0 |
| R12 retired | 123 | 0 |
| R2 dropped round is unknown | 72 | 0 |
| R4/A4/A17 no fresh regression after a disk fault | 1 | 0 |
| R8 no fork alarm | 1,055 | 0 |
| S11 orphan is kept | 72 | 0 |
| S3 unavailable needs damage | 4 | 0 |
| S4 committee is served | 120,645 | 0 |
| S8/S9 pruned | 576 | 0 |
| S9 gateway backfill | 3,860 | 0 |
| S9/C16 some node has the transcript | 3,579 | 0 |
| S9/S2 served transcript stays | 5,136 | 0 |
| late votes certificate | 3,803 | 0 |

| Flags | Explanation |
|---|---|
| A6 | The known bug HI602b, which needs only a crash and showed in 4 of 17 runs. It has since been fixed, as CL605 |
| P16/R1 and lost rounds, seeds 703, 708 and 716 | Restarts beside Byzantine members at 1 s took 9.8 to 14.4 s. The guarantees allow 17 s more there, and the original requirements do not (KN20) |
| P16/R1, seed 711 | Two needed members restarted during round 17, which was not published. Round 18 came on time (KN24) |
| P10, seed 703 | Every late `sampled_at_ms` belongs to a Byzantine member. No header's timestamp was affected |
| C16, seed 702 | The audit's endpoints were down |
| Seed 712 | It appears to be a gap in the checker. The printed examples concern rounds that a later rollback dropped, and the record lacks some JSON results for 44 of the 72 orphans. All 104 series results of orphans equal the recorded binary rounds. The candles and averages were not recomputed |

### Separate experiments

| Subject | Run | Result |
|---|---|---|
| Packed and coded reveals | 10 members with 16,384 pairs (60 quoted), 14 kills of all validators at the transcript's write or the publication, and a handover that changed the pair count | 11 rounds were published, with equal transcripts and passing audits; 3 were `unknown`. No served round was lost. Two validators lacked one transcript |
| The reveal coding | 47,860 random round trips in a unit test | Exact |
| Pacing clock | Clocks 14 s off: three rolling restarts at 1 s, and a handover at 2 s | After the launch, no round was skipped or unpriced |
| Full disk | 20 starts of a validator or a gateway with 0 to 3.5 MB free, and 14 fills around a compaction, of which at least 6 gave ENOSPC in the archive's write | All 4,359 rounds and up to 90 sampled transcripts stayed equal. No temporary file remained. The gateway fetched its missed transcripts again |
| `round_retention` | 4,096 rounds with restarts and 2 handovers were pruned on every node. Then 3 nodes started from each of 3 old disks | Checkpoints from the pruned range still verified, and all nodes caught up. The first lead below has the exception |

Not run: clock steps of running processes, the behaviors `flood` and `non_member`, a node less than 128 rounds behind a pruned range, CO700 at 30 s, and more than 10 members.

### Promises of the newer code

- A report leaves after a closure, and the seal then has only commits of the closed set. A commit is omitted only if its author is absent or has equivocated.
- If absent and equivocating members reach a third, one round is `unknown`, and the committee restarts by itself.
- A reservation fences a later process wherever a seal vote was not synced. A power loss within one write of the commit loses only that reveal. Only price votes are still synced before they are sent.
- The pacing clock skips no round after a handover or a restart. It catches up by half a period per round, and is never behind the slowest honest clock.
- A coded reveal restores the exact message, and uses no unrevealed report. Packed reveals are exact, and each copy is complete by itself.
- Late votes only add signers to a verified certificate, for 128 rounds, within 0.5, 1, 1.5 or 2 s. No price waits for them, which CO700 broke.
- A committee activates at least K + 1 rounds after it is scheduled, or less in a short epoch. 021fe24d has withdrawn that, and restored the 2 rounds of 0.3.0.
- A node accepts a short or unproven jump only if a quorum lacks its next round.

### Leads

| Lead | State |
|---|---|
| Nodes that returned across a pruned range with a handover answered 503 for `/v1/pairs`, or failed `oracle price` from an older checkpoint, 14 s after their start | **Closed** for the handover by 7c04910d, which keeps and serves it in a gap. The 503 was not checked |
| With two of four clocks 14 s slow at 1 s, the restart of a member with a correct clock after `ok-to-stop` paused the rounds for the 6 s until its return. The manual describes such a pause only for faulty members | Open |
| Compaction refuses to run on a nearly full disk, when it would free space | Open |
| By reading, a node stops if `PutCertificate` fails, as for the late certificate of a pruned base | **Closed** by dae00223 |
| `/v1/restarts` is 410 once the restart is pruned | **Closed** by 7c04910d |

## Clients and connectors

Each find showed at least twice, and its control passed. The following held:

- **Rewards under faults.** Three runs of 90 to 120 s, at periods of 1, 2 and 5 s, had 15 restarts of the chain, kills, pauses and a delisting. Four validators and four gateways, one of 0.3.0, gave equal amounts for the whole range.
  180 ranges around the restarts were equal on three gateways. Every served round had its reveals and calldata on every node. The formula was not recomputed independently.
- **Catch-up.** A gateway and a validator were killed six times in 1,450 rounds of 100 ms, and the gateway was wiped twice. About 2,000 answers during their catch-up were compared with a complete gateway's.
  Only three differed, all candles with `complete: false`. The comparison ignored certificates and the bytes of calldata.
- **Late votes.** Both SDKs' updates equaled the gateway's. Null, empty, padded, huge, foreign, restart and wrong-view certificates were ignored, and a hung one cost 2 s. No update was sent to a contract.
- **Release 0.3.0.** Both old SDKs and the old commands read new nodes, and the new ones read an old gateway. A new gateway followed an old one, and the reverse. Both releases shared one checkpoint file.
- **Limits on answers.** With 11 validators, 16,384 long pair names, packed transcripts and 3,000 delistings, both SDKs, `rewards`, `audit`, `members`, `pairs` and `history` worked, also through an old gateway.
- **Gate, HTX and KuCoin streams.** Two runs of 200 s and 90 s, with round trips of 0.2 and 1.1 s, had unlisted symbols, jumps of 5% and a handover every 14 s. The first also had a restart, garbage, a hang, a lag, a freeze, a clock step and a flood. No bound missed the market by 50 bps.
- **Closed currency vendors** were not polled, and `doctor`, `feed check` and `ok-to-stop` accepted them.
- **Earlier bugs.** All 44 scripts for the sources and clients of earlier releases passed. One needs `--force` for `propose` and `approve`.

### Promises of the newer code

| Area | Promise |
|---|---|
| Discovery | It changes only `symbols.toml`, and nothing if a source fails. The operator's entries override it. The four rules decide a conflict, and a missing or closed vote decides none. A second run lifts a crash's exclusions. It excludes what OANDA does not list |
| Vendors | Two domains of one vendor count once. Gate's polls count as 20 s older, and KuCoin's as 2 s. Currency vendors need `pairs`, and are not polled while closed |
| Bans | `Retry-After` holds for 3 days after 418, and for 10 minutes after 429. Bybit's 403 holds for 10 minutes |
| Streams | KuCoin's server is in its URL's domain. A refusal that names no symbol loses only the unlisted one |
| Late votes | A faulty source cannot make an update invalid. The waits are at most 0.5, 1, 1.5 and 2 s, and half the remaining freshness. No other route waits |
| Rewards | Equal inputs give equal amounts on any gateway, which sum to the budget. Missing reveals fail the command. Abstaining, widening and repeating earn no more. The sample is unpredictable |
| Go SDK | A JSON answer is limited to 256 KiB plus 16 KiB per array element, up to 8 MiB |

### Leads

The first three were seen, and the others come from reading.

| Lead | State |
|---|---|
| Once, during HTX's flood and 10 s after KuCoin's clock stepped back by 15 s, about 50 of 53 pairs had no firm price for 16 s. The tester's proxy may have been saturated | Open |
| Go's requests for certificates can use the 16 connections that are reserved for the latest round. Beside 200 calls of `GetUpdate` and a paused validator, `GetPrice` took 0.41 s instead of under 10 ms | Open |
| `oracle rewards --to 0` means the latest round. `feed check --json` has `"quotes": null` for a pair without a route | Open |
| Discovery ignores halts and ages. A delisted product's last price at Coinbase votes as a default symbol, and can exclude the right vendors | Open |
| A `unit_multiple` match has no vote, so two vendors of another asset are mapped although the right one is listed as `1000CAT` | Open |
| `formerVendorNames` needs exact labels, so `vendor = "htx"` and `vendor = "huobi.pro"` count as two vendors | Open. 0ad68c25 has changed the handling of former domains (SO704), and this case was not checked |
| A pair that is listed after the discovery, is in OANDA's `pairs`, and is unlisted there fails all of OANDA's polls | Open |
| `markAcceptedSymbols` forgets open requests 1 s after a rejection, so slower answers are ignored and the requests repeat | Open |
| Rewards can differ between gateways after two consecutive bases. Rewards over format 1, and pruned gateways, were not run | Open. 058e3c1a has fixed the case of a range's last round (CL700) |

## The operator's tools

Each find repeated, and its control passed. No run gave a fork or a wrong price. The following held:

- **A joint upgrade,** in 24 runs at periods of 1 and 5 s with a delay of 80 ms. Release 0.3.0 was killed in mid-round, in a handover, or within 2.5 s of a restart, in half of the runs with one member down.
  The chain resumed, each served round kept its hash on all nodes and passed its audit, and the release's checkpoint and bundle opened. The epochs of 4 rounds avoided OP700.
- **Old stores** of 4,700 rounds, with an archive, packs, orphans and two handovers. 711 sampled answers of a gateway and a validator were identical after the upgrade. An old gateway and the old `watch` followed the new validators.
  The release's configuration and file approvals worked, and could be revoked. `quotes.bin` gave no warning, and its content was not compared.
- **Signers and standbys,** in 9 runs with 130 faults at periods of 0.3 to 3 s: kills, stops, pauses and wiped data of nodes and signers, also around handovers.
  There was no conflicting hash, lost served round, missing transcript, evidence, refused signature, duplicate alarm or halt. One member had no standby, which hid OP705.
- **The signer's procedures:** a Unix socket after SIGKILL, the key's move and return, a joining and a departing member with standbys, `accept-data-loss` after lost signer disks and old snapshots, and rounds that only standbys held.
- **Proposals.** None of 44 changes took effect after a successful revocation, also beside failovers, and all 14 with a quorum did. A delegated listing survived a failover. A node from a later checkpoint approved an older proposal.
- **Backups.** The documented archive restored a validator, and `oracle restore` ran on a home with a signer.
- **Packed transcripts** of 10 members and 16,384 pairs. All served rounds passed their audits after 6 kills in mid-round, and 14 transcripts were identical after compaction.

Not run: partitions and hung disks beside signers, clock offsets, a hostile client of the signer, a real power loss, and 120 members. Delays came from a TCP proxy.

### Promises of the newer code

- A signer gives no conflicting signatures, and signs only commits, votes, address records and handshakes. Its stop or rollback costs only time.
- A standby takes over after a stop, kill, pause, cut or stalled step of the active node, at the cost of one round at 30 s. An outage of the whole network changes no role.
- Approvals and revocations pass to the standby. `signer init` can be repeated, and leaves no key at the node.
- Proposals travel through the network, and keep their approvals across independent handovers. A scheduled committee has only changes that one quorum approved, and those share one handover.
- An approval by ID adds only signed keys. A listing key only adds pairs that the node prices, and has no effect on another network or after a delisting.
- Changes of pairs become pending late, so that a change of members can share their handover.
- Equal protocol versions allow a rolling upgrade. Packed reveals restore every byte.

### Leads

| Lead | State |
|---|---|
| By reading, OP700's cause can give a restart a base with another hash than the certified one, after `accept-data-loss` in OP704 | **Closed** by 021fe24d |
| The changelog and `make upgrade` do not know b6434fc0 as a release | **Closed** by c50e71a8 and fbb82745 |
| A standby that was down while all peers failed over stayed `syncing`, once | Open. 58466cfd announces the address of a ready standby, and this case was not checked |
| By reading, a backup omits `proposals.json`, so a restored node with `listing_keys` approves a listing again that its operator had revoked | Open |
| By reading, a damaged `approvals.json` at the signer overwrites both nodes' intact copies, and stops both | Open |
| By reading, the procedure after a fork moves only the node's `data/`, and leaves the other branch's log and ledger at its signer | Open |
| The new `committee status` exited with `404 page not found` against a running node of 0.3.0, once | Open |

## Review of the validators' recovery

Each find has a control that passed. The following held:

- **Random faults,** in about 340 steps of 21 runs on four validators with one or two gateways: power losses, snapshots of mixed ages, empty disks, lost logs, checkpoints, changes of weight, double truncations and long absences.
  They showed no second value, served round that became `skipped`, fork alarm, exit or halt. With the gateway in every list, no round was truncated. Two runs showed CO750.
  Seven stopped at a difference that is no new bug: rounds or certificates that no reachable source held, and the first lead. One ended on an error of the harness, as did the first attempts of four others.
- **Endorsements.** CO605's round returned on every node after restarts of separate signers, a power loss, a handover, a jump of 135 rounds, and `oracle restore` before the last endorser came back. The endorsed round passes `oracle audit`.

These were only read: clock steps, reveals at a reconnection, the checks of ballots, read errors during a truncation, retention, and members that forge messages.

| Lead | State |
|---|---|
| A base that the backfill stores does not wake `searchBaseCertificates`. One gateway answered `unknown` for about 40 s while all its upstreams had the certificate | Open |
| With slow clocks, the quorum's answers can close the fence, and `advanceDiscovery` then stops asking gateways and non-members. So a reachable node with a later round may not prevent KN1 | Confirmed and [fixed](bugs/KN1-old-disks-with-slow-clocks.md) later |
| `advanceDeparture` counts a member as a holder if its status does not list the height. A member that has jumped over the base lists nothing, so the only holder can report `retired` | Open |
| `keepPassedHeights` tests only the two ends of a range for a gap. A gap in the middle, as `oracle restore` can leave, drops the range before the backfill shows its base | Open |
| A succession from one source changes `GatewayRequest.CommitteeHash`. If that source then fails, a gateway whose target precedes the handover can supply nothing to that process | Open |
| An observer announces no change of its status, so one that gets ahead after it has connected is never asked for a lag proof | Open |
| Endorsements make late certificates common. A stream that has omitted the base never delivers it, although the round is then published | Open |

## Review of the price rules, discovery and engines

The runs had four validators. Each find repeated, and its control passed. The following held:

- **Random faults,** in 7 seeds with 3 to 5 streamed or polled vendors: freezes, cancellations, outliers, bias and gaps by factors of 0.1 to 4, with SIGTERM, SIGKILL and SIGSTOP of all validators.
  No bounds of 16,740 results missed the market. The test has only direct books and instant moves, and accepts the market of up to 3 s after the timestamp.
- **An upgrade** from 0.3.0 with its `quotes.bin`, on 100 simulated pairs with real spreads, in one run. No bound missed in 20 rounds, and each round's count of firm prices was within 2 of the release's.
- **A stall** of a whole stream for 5 s kept the quiet pairs, in one run.
- **The guide's Go engine** caught up after a pause with 100 unbounded pairs at 1 s: at a latency of 100 ms before e426da39, and of 250 ms after it.

No run showed a wrongful liquidation, but none was aimed at the engines' valuation. Not run: the TypeScript engine, truncations, converted and inverted books, and trading hours.

All leads come from reading. ceba65c1 has since changed the price rules, and the leads about them were not checked against it.

| Lead | State |
|---|---|
| A `symbols.toml` of 4d6aa207 names no source without entries, so all of those inherit the exclusions of a removed source. No release has written such a file | Open |
| SO605's fix is skipped for a Binance pair without any history, or after a gap of over 4 minutes | Open |
| `measureExcursions` starts at the first confirmed span after a book's date. A fall during the right vendor's outlier has no earlier span, so a second outlier may hide it | Open |
| A stream's `unobservedTime` omits the first second of a stalled link | Open |
| The drift during a cache's `Age`, or Gate's 20 s, may widen healthy noisy polls | Open |
| `stepHistory.origin` never expires while each order reverses by over 50 bps | Open |
| `examples/liquidator` logs no failed read of history | **Closed** by 220dc628 |

## Review of the contracts, the relayer and the SDKs

Each find showed at least twice, and its control passed. The following held:

- Two runs of 4 minutes had 35 checks after rollbacks, kills and handovers, with an absent relayer and replayed updates. The verifier stayed active, and the adapter got a current price after each.
- A rollback to a snapshot right after a handover did not stop the verifier.
- In 688 random windows over two rollbacks, two kills and a handover, both SDKs' verified and unverified histories had the rounds of a validator's series, and their candles its count of prices. Both chose the same round at a time.
- Two Go subscribers with one checkpoint file, one of them paused through the truncations, and a TypeScript subscriber got every round in order, and a report of each dropped one. A third Go subscriber showed CL752.

Not run: a fork, a verifier of version 1, format 1, and faults of fees. This tester may have overwritten a few logs and scripts of another tester, during three minutes. Whether any result was read from those files is not known.

All leads come from reading.

| Lead | State |
|---|---|
| Anybody can omit the proof after any restart, and so void all prices once. The manual mentions only a missing round | Open |
| Anybody can emit `HeaderAccepted` for many old rounds through `provePriceAfter`. The relayer compares 16 per step, and forgets an uncompared one after 10 minutes | Open |
| `provePriceAfter` no longer adds the clock skew to the restart's time. With skewed clocks, a dropped round with a later timestamp could then answer the same time as a new round | Open |
| If an endorsed handover let the next committee keep its incarnation after a restart (CO751), `compareHistory` would stop the verifier as `Forked` | **Closed** for an endorsed handover by 22a155e0. The rest of CO751 is open |
| Go's `readCandlePage` returns its incomplete page after any error but a fork or a truncation, including an expired checkpoint | Open |
| `AuditBundle` continues if `refreshRoot` fails, so with an unreachable `--url` it may pass a dropped round | Fixed as [CL850](bugs/CL850-audit-ignores-unreachable-endpoints.md) |
