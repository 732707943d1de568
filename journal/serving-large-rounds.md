# Serving thousands of pairs

**Problem.** The caches, pages and slots of the API were sized for 400 pairs. At 16,384, a round is 393 KB on disk, and its tree takes 5 to 7 ms. Resumed subscribers never caught up
([ST601](bugs/ST601-resumed-subscribers-never-catch-up.md)), verified history timed out ([ST602](bugs/ST602-history-pages-time-out.md)), and a backfill stalled ([ST603](bugs/ST603-backfill-from-a-validator-stalls.md)).

## Subscribers that are behind

An event costs about 20 µs once its round is encoded, and a cache miss 300 times as much. So the number of misses must follow the rounds, and not the subscribers. These options were compared by calculation.

| Option | Verdict |
|---|---|
| Cache 64 rounds at any size | 190 MB at 16,384 pairs before any JSON, and the collapse returns after 64 rounds, which are 6 s at 100 ms |
| Prove small selections from the index | Still a read and a sixteenth of the tree for each event, and the last minute is not indexed |
| Share concurrent reads, in the order of arrival | Each group advances one round per cycle through all groups, and groups never merge. With 300 groups, that is about the chain's own rate |
| Always the oldest round first | One stream from round 1 starves all others |
| **Hold a round while anyone needs it, and load in ascending passes** | Chosen. The subscribers of one round join those of the next, and a new request waits for one pass at most |

Slots belong to the round instead of each subscriber. The last 64 rounds have slots of their own, so that history cannot block them, as before.
A pass does not merge all groups: two workers finish neighboring rounds at the same moment. While subscribers keep arriving, the workers therefore stay busy, and the queue shortens only afterwards.

All times below are from real processes on 4 shared cores of an AMD EPYC, which also ran the 4 validators and the clients. "Before" is 002b10e6.

[`scripts/resume-subscribers.go.txt`](scripts/resume-subscribers.go.txt) holds 10,000 streams at a period of 1 s. One in 50 takes the compact results of all pairs. The others select 1 to 10 pairs by Zipf popularity, two thirds of them with multiproofs.
Each is disconnected once, for a random part of the outage. These are single runs, and no stream had a gap.

| Pairs; outage | Before | Now: all current, after the last return | Slowest status; latest price, ms | Peak MiB, before; now |
|---|---|--:|--:|--:|
| 400; 20 s | All current at once | 0.0 s | 22; 19 | 473; 545 |
| 4,000; 50 s | 7,764 behind after 15 s, and the status timed out | 0.9 s | 92; 75 | 722; 684 |
| 16,384; 20 s | 9,817 behind after 20 s, and the status timed out | 1.4 s | 163; 271 | 737; 714 |
| The same, beside 500 slow readers of old JSON rounds | | 4.9 s | 158; 155 | 734 |
| 16,384; 100 s | | 17.2 s | 81; 170 | 710 |

A subscription of the Go SDK that started in the middle of the outage was current after 0.02, 0.4, 1.2, 1.4 and 4.3 s. Before, it never was with 4,000 pairs or more. The TypeScript SDK's subscription was not timed.
With 15,000 streams of history that never read (`BenchmarkNonReaders`, 4,000 pairs, one run), the gateway took 713 MiB instead of 985, and another client's range 0.1 s instead of 8.6 s.

## One pair's history

| Option | Verdict |
|---|---|
| The node ends a page after 2 s | Released TypeScript clients take a short page for the end of the chain. Not built |
| Halve the page after each timeout | A hung endpoint would cost ten timeouts. Not built |
| **A page of 2^20 results, and one retry with an eighth** | Chosen |
| Check only the headers before the first byte | It would turn a damaged archive from status 503 into an aborted body. So the check also verifies the checksums of the results |

Seconds for rounds 1 to 1,000 of one pair, as the range of three alternating runs with different pairs. The nodes had `GOMAXPROCS=2`, and the rounds were indexed and not archived. The 4,000-pair chain had skipped about a fifth of its rounds.
All answers of both versions had equal digests.

| Pairs, node | HTTP | Go | TypeScript | Command |
|---|---|---|---|---|
| 400, validator: before | 0.51 to 0.62 | 0.58 to 0.70 | 0.77 to 0.88 | 0.67 to 0.70 |
| Now | 0.49 to 0.57 | 0.54 to 0.58 | 0.74 to 0.82 | 0.53 to 0.61 |
| 400, gateway: before | 0.09 | 0.16 to 0.21 | 0.33 to 0.41 | 0.16 to 0.18 |
| Now | 0.08 to 0.09 | 0.14 to 0.16 | 0.41 to 0.43 | 0.15 to 0.17 |
| 4,000, validator: before | 2.5 | 2.5 to 2.7 | 2.4 to 2.7 | 2.4 to 2.7 |
| Now | 1.4 to 1.7 | 1.6 to 1.8 | 1.7 to 2.3 | 1.6 to 1.8 |
| 4,000, gateway: before | 0.34 to 0.37 | 0.41 to 0.45 | 0.60 to 0.71 | 0.44 to 0.45 |
| Now | 0.21 to 0.24 | 0.28 to 0.30 | 0.46 to 0.59 | 0.26 to 0.32 |
| 16,384, validator: before | 7.9 to 9.3 | Fails | Fails | Fails |
| Now | 4.8 to 5.7 | 4.4 to 5.1 | 4.8 to 5.6 | 4.6 to 5.3 |
| 16,384, gateway: before | 1.2 to 1.4 | 1.3 to 1.5 | 1.6 to 1.8 | 1.4 to 2.1 |
| Now | 0.61 to 0.65 | 0.72 to 0.78 | 1.0 to 1.1 | 0.75 to 0.90 |

By itself, in single runs at 16,384 pairs, the cheaper check took the validator's HTTP time from 9.0 to 6.5 s. Decoding results in place gave the rest: `BenchmarkDecodeRound` fell from 131 to 134 µs to 44 to 45 µs at 4,000 pairs.

**The limit.** A path needs 768 hashes below the index, which took 0.4 ms, and the checksum needs the whole record, which took 0.07 ms for each of the two reads. At a validator's 25% of a core, that is 2.2 s against today's 5.
Going below it needs a deeper index and checksums for parts of a record, which are new file formats.

**Wrong guess.** That a timeout always matches `context.DeadlineExceeded`. In all five failures of the command, `net/http` reported "use of closed network connection", so the retry would not have run. `apiclient` now maps that error to its cause.

## Backfill and restore

Seconds for a new node to fetch about 1,000 rounds from one idle validator, in three alternating runs.

| Pairs | A gateway's backfill: before | Now | `oracle restore`: before | Now |
|--:|---|---|---|---|
| 400 | 0.7 to 0.9 | 0.7 to 0.8 | 1.0 to 1.1 | 1.0 |
| 4,000 | 3.2 to 3.5 | 2.4 to 2.5 | 4.0 to 4.8 | 3.1 to 3.2 |
| 16,384 | Not finished after 35 | 7.3 to 8.7 | 19.7 to 22.9 | 11.7 to 12.2 |

The changes to slots, pages and retries were not timed one by one. A restore still fetches and verifies in turn, so 6,000 such rounds take 70 s by extrapolation. It now logs its progress every 5 s.

## Member statistics

Each minute, a node read the new transcripts in one burst. At 4,000 pairs that took 0.5 s of a core, in the same rounds at all validators that had started together. The reads of a pass are now spread over 30 s.
The effect on the price age was not measured.
