# Waiting without history, and one leader per view

Δ is the longest one-way delay (112 ms on `wan5`), and T the unit (270 ms). Simulator cells are p50 / p99 in ms, with 100 or 150 µs per packet.

## Problem

Honest members that paused became suspects, so rotating pauses sent every second round to the cutoff: p50 12,860 ms in the simulator. Under attack a lottery,
an incumbent, a public lottery and a push each patched the one before.

## Waiting

The grace interval now runs from the start of the height instead of from the quorum, which faulty members can bring early. Reveals wait for the cutoff only while
more pairs are pending than priced. The proposed short extra wait for a few pairs was not built: it would not outlast a pause, and a faulty third could add it to every round.
A threshold of a tenth of the pairs was rejected on paper, since one member without an FX vendor would then cause 15 s rounds.

Crowding needs memory, or faulty members repeat `no_price`. A linear level of 1 s took three rounds for a member 1.5 s away, so it is quadratic. A cap of a quarter period made
an hour of 8.4 s rounds after a partition; it is now an eighth.

## No backlog

A member ticks only when it is ready. I considered committing again for a later round, which format 1 treats as equivocation, and a local rule to skip, which splits the
commits at its threshold. Ticks already agree through the echo. A stale tick from an outage can still split the first round after it.

## Leaders

| Option | Verdict |
|---|---|
| Vote for the union of the announced sets, without a leader | Rejected on paper. The fetch makes it no faster, and an attacker gains a failed view |
| Propose before the view starts | Rejected on paper. A hidden notarization then fails every honest leader |
| Demote a leader on complaints | Rejected on paper. 39 false complaints are 39 slow rounds |
| **Keep the role only after a decision within 7T/4** | Built. Every member sees the decision within Δ, whoever was starved. This is what both earlier designs lacked against a slow incumbent |
| Nullify ahead past absent leaders | Built first: rotating faults 1,151 / 2,363. A candidate that paused after its entry still cost a view |
| **Nominate the first candidate that has announced** | Built: 1,148 / 2,150, and 1,146 / 1,982 once a late announcer no longer qualified (with other fixes) |

The old design was not kept beside the new one in one tree; df30b80's simulator is the comparison. The scripted attack mix at 64 members gives 1,990 / 2,995 there, and 1,830 / 2,713 here.

## Each heuristic removed by itself

64 members, 1,000 rounds per cell, 1% loss, on f6fea51. Cells are p99 in ms. Under the scripted mix p99 falls between two clusters of rounds, and moves by 15% for no reason.

| Without | Rotating faults | Scripted Byzantine third | Slowest searched attack | Verdict |
|---|--:|--:|--:|---|
| (nothing) | 1,709 | 2,713 | 2,111 | |
| Repair from neighbors | 2,631 | 3,823 | 4,761 | Kept; healthy p99 1,643 against 574 |
| Entries attached to proposals | 1,683 | 7,728 | 4,821 | Kept |
| Following a third of the votes | 2,391 | 6,950 | 2,243 | Kept |
| The certificate sent to the leader at once | 2,155 | 5,064 | 5,864 | Kept |
| Offers to the leaders | 1,857 | 4,703 | 3,146 | Kept |
| The incumbent | 1,666 | 3,983 | 4,561 | Kept |
| Its time limit | 1,898 | 2,703 | 2,106 | Kept |
| Nominating only announcers | 2,263 | 2,629 | 2,111 | Kept |
| Joining the slow path with a third | 1,709 | 3,272 | 2,111 | Kept |
| The fixed end of a disputed view 0 | 1,796 | 2,431 | 2,407 | Kept |
| Commits as the pulse | 1,690 | 3,097 | 2,111 | Kept; 21 crashed and 2% loss: 2,041 against 1,061 |
| Aggregators | 1,700 | 2,686 | 2,104 | Kept for CPU: healthy 128 ms against 77 |
| No request while reveals arrive | 1,679 | 2,205 | 2,112 | Kept; at 120 members 3,030 against 2,406 |
| Leaving a split view early | 1,701 | 2,267 | 2,114 | **Deleted**; costs 110 ms with a third on 1 Mbit/s |
| Leaving out absent members in that test | 1,713 | 2,574 | 2,107 | **Deleted** |
| Proposing once all sets are held | 1,709 | 2,570 | 2,110 | **Deleted** |
| Not resending a reveal in transit | 1,709 | 2,713 | 2,111 | **Deleted** |

I expected the early end of a split view to matter most. It lets faulty votes end view 0 before the leader has the sets.

## Why rotating faults can pass 1,500 ms

Two grace intervals and four steps are 1,150 ms. If a slow member's entry arrives just as the grace ends, the sets differ and a leader adds about 500 ms. A leader that pauses
between its announcement and its proposal adds as much again. Accepting late entries only from forwarders would remove most such splits, but either multiplies the reveals by 20
or makes inclusion depend on aggregators. A shorter grace excludes distant members. Neither was built.

## Early reveal, and one agreement

Neither was built; the proposal's prototype and models are the evidence. Revealing on the notarization of a full seal saves one delay, but needs every member.
To tolerate absent ones, a member would lock on the set without them. Another honest member may hold the commit of one that has just returned, and then no proposal satisfies both.
Releasing the lock needs proof that the smaller set was not notarized, which takes 79 opposing votes; letting 3 votes justify it lets faulty members exclude the returning member for ever.
That is the 5f - 1 bound of two-step agreement. With three members always absent the safe version never fires, so it cannot gain on this benchmark.

One agreement (attest once, reveal, count the attested commits) has three counterexamples. 42 honest attestations permit a reveal while a commit in 3 of them can still be certified, so an
equivocator chooses among 14 commits after seeing reports. With 39 silent members, one honest member that misses a commit causes `no_price`: 2.5% of rounds at 1% loss.
And a seal that a leader chooses after the reveals lets it move withholders out of `suspected`.

## Relays and implied ticks

Both are deleted. With rotating faults relays were off nearly always, and a faulty relay adds a round trip to the grace interval. The cost is CPU, and large committees. 1,000 members, simulated:

| | df30b80 | Now |
|---|---|---|
| 3 absent: price age, packets | 712 / 737, 1,312 | 881 / 1,269, 3,834 |
| 1% pausing in turn, 2 s period | 2,022 / 6,000 | 2,263 / 3,679; 1,985 / 3,678 with a longer fast path |

Each is one run of 5 or 6 rounds. A fixed grid of √n rows would cut the packets by two thirds without neighborhoods, but adds a delay to both entry steps and leaves the ticks. It was not built.

## On machines: the runtime tuning matters after all

120 single-core VMs, healthy, 40 or 45 rounds per run:

| | p50 / p99, ms | CPU, ms |
|---|---|--:|
| df30b80 | 516 / 556, 515 / 559 | 48, 47 |
| New core, all three tunings deleted | 546 / 1,030; with streams 548 / 858 | 90; 151 |
| Raw socket calls and GC controller restored | 525 / 576, 519 / 614 | 73, 71 |
| The signal handler too | 514 / 559, 515 / 550 | 62, 63 |

On one shared machine the deletions had shown no cost. Here a few slow VMs stalled for 100 to 400 ms, and split the sets. The first two are restored, and were not measured apart.
The handler stays deleted: it guesses which thread is the runtime's monitor. Late finalizations also sent members to the slow path, whose announcements then delayed their reveals; a notarization now defers it.

## Late findings in the pacer and the replies

| Finding | Source | Fix |
|---|---|---|
| Requests just before the tick queued 1.3 s of history ahead of a reveal at 100 Mbit/s | Second review | One budget of 8 MiB/s for all replies about published rounds. Two earlier fixes had each closed one kind of reply |
| Documents requested under new keys then starved sync | Third review | Sync waits only for its own previous response |
| Refusing the sync requests of offenders left them behind for good | A test of the Byzantine wrapper | The rule is deleted. All-behavior figures measured with it (p50 954 ms) described crashed members, and were measured again (2,170) |
| The rule that a pulse behind the echo is stale let faulty ticks and fast clocks halt the chain | Search, on the cluster | A round that the slowest honest clock may be at is never stale. The rule had been a fix for a stale pulse, and lived for an hour |
| A member that fetched the parent was excluded from a back-to-back round | Third review | The wait is an eighth of the period, between 2T and 12T. Such a round under attack takes 4.0 s instead of 1.6 |
| With honest clocks over a period apart, faulty ticks split the commits: 10 of 20 rounds `no_price` at 10 s | Third review | **Open**, and stated as a limit. Not seen at 30 s. Untested idea: tick beyond the parent's successor only as far as a quorum's clocks have come |
| A fast clock may tick early after a slow round | Second review, argued | Open. The late offset for every round beyond the parent's successor delays each round after a skipped one, and was dropped |
| Each false description of a price block is built once: up to 117 builds | Second review, argued | Open |

Three alternating runs on the VMs, 40 rounds each, p50 / p99 ms: 518 / 572, 520 / 568, 520 / 565 at 68 to 71 ms of CPU; df30b80 511 / 558, 514 / 549, 516 / 558 at 47 to 50.
The 10 ms and the CPU are the price of deleting the relays and the signal handler. With streams, 300 rounds on the other 120 VMs (one was lost during the run): 566 / 1,259, with 134 ms of CPU and 200 ms of waiting for the core;
8% of the price heights froze at the grace interval, and 6 rounds needed a second view. The vendors' simulator shares that core, so the figure is pessimistic; two cores were not tried.

With 1% loss on the VMs, p50 / p99 / maximum ms: `mixed` 1,142 / 2,233 / 2,346 in 190 rounds (df30b80: 2,789 / 3,824 / 3,886 in 28, counting 91% of the honest weight), `attack-third` 2,259 / 3,224 / 3,303,
`attack` 2,084 / 3,384 / 3,456, `attack-1s` 2,898 / 4,318 / 4,348. An earlier run of `mixed` had 40 rounds and a p99 of 1,139: too short to meet a failed view. Each p99 is set by one or two rounds that took a second longer.

## Late ticks and exclusions, after the review of 0fe89c5

The rule against ticking a round a quarter period late skipped rounds after a clock correction, and a skipped round let faulty ticks split the commits. It is deleted. The cost shows
at a 2 s period under faults: a late round meets the next round's pauses as well as its own, and the lateness can persist where it used to skip a round.

An old pulse now waits a lead less T/2 from the pulse. A whole lead, as the review proposed, would make every fast clock sample one delay too late for the grace interval.

| Wait after an exclusion | Verdict |
|---|---|
| Until the cutoff, while the members that are not suspects are no quorum | Rejected on paper. One honest suspect gives 15 s rounds for an hour, and faulty members that abstain one at a time get 39 rounds without prices |
| Only for the member that was unsealed | Rejected on paper. Another slow member in each round repeats `no_price` |
| **As before for any member, and up to a quarter period for the unsealed one** | Built. A third of the period left slow clocks only 4 s for the deadline |

Only the transcript tells a closed market from a pair that needed the unsealed weight. I first ignored a round without a transcript. The search then made two members wait 1 s and a third 4 s,
and the first two burned four views in every round. Such a round now counts all unpriced pairs. A review found the same effect with a false `is_passive`, so the wait also ends once a third has announced.
