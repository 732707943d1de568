# The history of the quotes: restarts, short histories, clocks and pauses

[The fourth and fifth reviews](review-sampling.md#fourth-review) changed the rules below for gaps, short histories and clock steps.

## Problem

The [final check](final-check.md) failed `warm-up` (2.3 to 3.3% of results unpriced after starts) and `coverage`, and showed that timestamps which were once
ahead made a vendor late for hours. A restart also made a frozen book the second vendor again for 4 minutes.

The check's market (its seed, times and vendor faults) was replayed in virtual time against 40 feeds, at a period of 3 s. `committee_test.go` keeps that replay for four feeds.
A round has 16,000 reports. With 20 to 26% of the weight uncounted, a pair loses its quorum when about 12% of the members abstain, so the tables also count those results.

## Why healthy members abstained

| Cause | Example | Avoidable? |
|---|---|---|
| No change seen since the start | 22% of the reports 3 s after a start, 3.5% after 15 s | With a disk |
| A timeout learned from one burst | A quiet pair's busiest book had a timeout of 5 s, and was then silent for 24 s | Mostly |
| One vendor with a new order in 4 minutes | The busy vendor is frozen or biased, and the other four are thin | No: two vendors are required |
| Only books over 100 bps wide are left | About 44 pairs at 2 of the 40 members, while three vendors are frozen | No |

Wrong guess: that the abstentions of `coverage` belong to a steady state. Without a vendor fault, the replay has almost none after its fifth minute.
They were the short histories of the upgrade, three minutes earlier.

## Restarts

- **Vendors' timestamps or sequence numbers as evidence** were rejected. A frozen vendor sends fresh ones, and the simulator's snapshots are the same in both cases.
- **Faster polls after a start** cannot help. The check uses streams, and the quotes had not changed.
- **The last certified price** was rejected by argument. It is no vendor's evidence, and would renew itself.
- **Chosen: save every field of each history.** A restart is then a gap in the observations, for which the rules exist: a change in the gap is dated at its start.
  A subset of the fields would need an argument for each omission. Without the fingerprints, for example, alternating caches are new changes.

| Time since the last save | Abstentions 3 s after the start | 15 s | 30 s |
|---|--:|--:|--:|
| No history | 3,605 | 554 | 215 |
| 12 to 24 s | 9 | 6 | 1 |
| 60 to 72 s | 276 | 21 | 1 |
| 300 to 312 s | 4,254 | 433 | 51 |

After 5 minutes the history costs prices at first, because a quote that it shows to be old no longer confirms one. Most of the 9 are pairs whose only narrow book is at
a vendor with Binance's protocol, which sends no snapshot.

Three details would have broken it:

- The updates in a gap are all dated at its start, which looks like a partial freeze. They now count as active for that test, also after a reconnection.
- A size that is no number was hashed with a seed of the process, so each restart would have been a change.
- A new URL or format changes the books without a change of the market, so it discards the source's history.

`BenchmarkSaveState` takes 8 ms for 0.44 MB at 400 pairs and 3 sources, and 52 ms for 4.4 MB at 4,000, with its syncs, on a loaded machine. About half is CPU time.
So it runs midway between two samples, at most about every 15 s. The downtime is measured on the wall clock: a clock that was set back extends the timeouts by as much, once.

### A start without history cannot be priced at once

In market A, a healthy quiet pair has no new price or size in the T seconds after the start. In market B, it froze at every vendor an hour ago with fresh timestamps,
and has since fallen by 20%. Both send the same bytes for T seconds, so a rule that prices A prices B. That covers a first start, a wiped disk and the upgrade from 0fe89c5.

Such a start still lets an unchanged book confirm a live one for 4 minutes. [The review](review-sampling.md) measured the alternative, at 97.3% in the first 5 minutes.

## Short histories

Each variant alone, over the 98 rounds before the freeze of three vendors, without restarts:

| Timeout of a quote | Abstentions | Results with 12% abstaining | Verdict |
|---|--:|--:|---|
| Before | 2,362 | 145 | |
| 4 minutes for all | 298 | 11 | The bound; a busy pair's freeze stays priced |
| Times 1 + 64 / changes, up to 170 s | 617 | 36 | Extends busy quotes too, and polled ones for many minutes |
| Times 32 / intervals, up to 170 s | 502 | 27 | Extends busy quotes too |
| The same, unless the quote is busy | 1,020 | 62 | Kept |
| Also counting the silence before a first message | 1,092 | 69 | No gain |
| Also requiring a change per second of silence to be busy | 986 | 61 | Too little gain |
| The kept one, and the longest silence counts for 8 intervals instead of 4 | 586 | 30 | Kept |

The two kept changes end once the history is full, and a restart no longer empties it. Until then they cost detection time: a quote that is not busy can stay live for 170 s,
and a busy one learns a freeze among its first 8 intervals, instead of its first 4. Of the measured freezes, after 10 minutes of history, two rose by 2 and 4 s, and one from 30 to 60 s.
The property tests at 240 seeds have no more wrong prices: 115 and 39 inside wide books, against 136 and 39. The simulator's books changed between those two runs.

The healthy market at seeds 50,000 to 50,005 has 12 to 15 abstentions in 16,000 reports, against a limit of 16. Seed 50,000 had 20. With 12 intervals they are 7 to 12,
which was not taken, because it prolongs that exposure. Most that remain are polled quotes whose only measured silence is the second between the last two polls.

## Clock steps

A vendor's timestamps that return from 15 s ahead are the same input as a lag of 15 s beside a local clock that is 15 s behind.

- **Expiry of the least offset** was rejected: with a slow local clock, it forgets every lag.
- **Comparing sources** was rejected: it fails with one source of timestamps, or when all lag together.
- **Chosen, three conditions in `delay.go`.** While the two clocks agree within 1 s, the least offset rises by half a second per second. A step of the timestamps lowers it only
  as far as the local clock. And a forward step of the local clock, after an agreement, is no delay.

The apparent delay 42 s after any such step is now 0, instead of 14.95 s. A lag that equals the error of the local clock within 1 s is no longer measured.
Timestamps that step back, and a local clock that is ahead from the start, remain the same input as a lag.

## Pauses

A feed of five TLS streams was stopped for 12 s with SIGSTOP.

| Fault | Before | After |
|---|---|---|
| The pause counted toward the pong timeout | 3 of 8 pauses closed connections; two left all 400 pairs unpriced | None of 4 |
| A quote whose last update was in the backlog was `overdue` until its next one | Up to 24 pairs unpriced, for over 7 s | At most 2, as before the pause |

The backlog took 174 to 405 ms to read on a loaded machine, and a sample waits for at most 400 ms. A slower machine can still abstain in that round.

Failed attempt: a backoff of 4 s after a failed dial, to recover sooner from an outage. It makes 110 attempts in 9 minutes at Kraken, whose test allows 80 as a margin against a ban.

`BenchmarkStreamLoad/flood` had once had an unpriced pair. It had none in 14 runs of 40 samples, at a load of 50 to 80 on 32 cores. It now prints the states of such a pair.

## CPU

`BenchmarkPolledRound` (4,000 pairs, three polled vendors over TLS, a period of 2 s) had this profile: validation 16%, the rest of the parsing 35%, recording 25%, and the sample 17%.
The scan now validates, and finds the container in the same pass. An update no longer loads the history of moves. Together they gave 32.6, 33.1 and 33.6 ms a round,
against 37.1, 37.5 and 38.9, run side by side. The scan alone took a poll of 400 entries from 1.5-1.6 to 1.0-1.3 ms for Kraken, and gained little for Binance.
The rest is flat. Each source is polled twice a round, and the first poll is what detects a freeze within one period.

Streams are not cheaper: JSON decoding takes 37%, the WebSocket library and TLS 28%, and recording 8%. A scanner of our own in five adapters might save a quarter, and was not built.
Before the first sample and during a halt, sockets were read every 2 ms. That is now 25 ms.
