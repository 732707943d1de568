# Compression, single-pair reads and retention

All times are from a shared 32-core Xeon VM at a load average of 60 to 100. "Cold" evicts the guest's page cache, and not the hypervisor's.

## Problem

At 120 members, 4,000 pairs and 1 s, a round takes 97 KB and its transcript 3.44 MB: 305 GB a day and 32 million files a year. A day of one pair needed a read of 8 GB.
The targets were 8 B per result, 1 B per report, 1 s for one pair's day and for its hourly candles of a year, and a scrub within 7 days.

## Input

`scripts/record-book-market_test.go.txt` runs 120 real feeds on the `book` market in virtual time. Each has 5 of 10 vendors, and one of 24 delays up to 230 ms.
It recorded 256 rounds and 32 transcripts, in which all members are counted. Larger stores repeat that recording under new, unsigned headers with random hashes and signatures.
No block holds a result twice. `scripts/compare-codings_test.go.txt` gives the tables of codings.

A pair has 7.0 distinct prices and 30 distinct quotes (price and bounds) among 120 members. After one second, 79% of the prices and 76% of the distances are unchanged.

## Limits

The entropy of the market's process is not known in closed form. The yardstick here is the order-0 entropy of what the prediction leaves, which a better predictor could beat.

| | Entropy | Its largest parts |
|---|--:|---|
| Result, in columns of 256 rounds | 1.33 B | Which fields changed 0.44, distances 0.28, ages 0.25, prices 0.20 |
| Report, alone | 1.28 B | Which of the pair's quotes 0.51, new bounds 0.54 |
| Report, after the previous transcript | 0.43 B | Which quote 0.17, new bounds 0.17, signatures and salts 0.05 |

## Results

A *tile* holds some pairs in the rounds of one block. A read of one round decodes its whole block, and a read of one pair one tile per block.

| Coding | Bytes | Decoding one block |
|---|--:|--:|
| None | 24 | |
| Zstandard, each round | 15.8 | |
| Zstandard, 64 rounds | 5.6 | |
| The same after an XOR with the previous round, by byte position | 4.2 | |
| Predicted fields in six streams, 16 rounds x 64 pairs | 2.09 | 3.5 ms |
| 32 x 64 | 1.71 | 5.7 ms |
| **32 x 128, fastest level** | **1.62** | 4.9 ms |
| 32 x 256 | 1.58 | 4.4 ms |
| 64 x 128 | 1.44 | 7.6 ms |
| 64 x 64, fastest and best level | 1.49 and 1.46 | 7.4 and 7.9 ms |
| 256 x 64 | 1.31 | 32 ms |

Plain Zstandard already meets the target, which I had not expected, but it cannot read one pair. The level hardly matters, because the streams have few repetitions and the gain is Huffman coding.
Any client can ask for a random round, so I gave up 0.18 B for the shorter block. Wider tiles double the cost of one pair. Blocks with fewer pairs hold 64 rounds.

## Reports

| Coding | Bytes | Encode, decode |
|---|--:|--:|
| None | 7.2 | |
| Zstandard | 1.82 | |
| Zstandard, ordered by pair; and by byte position | 2.16; 3.13 | |
| A dictionary of quotes and prices per pair | 1.22 | 19 ms, 12 ms |
| The same at the best level | 1.16 | 100 ms, 14 ms |
| Predicted from the transcript 1 s before | 0.48 | 17 ms, 16 ms |
| The same at the best level | 0.42 | 57 ms, 14 ms |
| Predicted from the transcript 30 s before | 1.05 | 25 ms, 17 ms |
| **Groups of 4, the first without a prediction** | **0.66** | Up to 4 decodings per read |

Two guesses were wrong. Ordering by pair made Zstandard worse, probably because members with the same vendors repeat long runs of each other. And I hoped that a transcript alone would
come near 1 B, so that no transcript would depend on another. The prediction is that members who shared a quote move to the same new one, or else that only the age grows.
Groups of 8 would take 0.57 B by calculation, and double both the worst read and the loss from one bad sector.

**Where it misses.** Both codings divide price differences by the pair's tick. With every price multiplied by a rate that changes in each round, a result takes 7.1 B, and a report
1.86 B with five distinct rates. That misses the target for reports. With the devnet's `max_quiet_ms = 1000`, a result takes 1.37 B, and a report 1.01 B alone and 0.47 B predicted.

## Files

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When to compress | Later. `Append` and `PutTranscript` write as before | At once: 17 ms on the critical path. It would spare the disk 300 GB of short-lived writes a day, which remain |
| Repair and late data | An uncompressed file takes precedence, and compaction merges it. That also merges the files of a backfill | Appending to archives: a second crash protocol |
| Rounds per archive | 4,096 | 16,384: one pair's last day would read up to 2 GB of uncompressed rounds |
| Trust in the coding | Decode everything before the original is removed | |
| Candles | A summary per pair and UTC hour in each archive, 36 B each | One index for all time: another file to keep consistent with truncations |
| Searches | Headers have their own frame, so a probe decodes no results | |
| Retention | Whole archives become a leading gap, like the rounds before a checkpoint | A new state, which every reader would have to learn |

## Measurements

| Median, in the store | 90,200 rounds of 4,000 pairs (1.0 GB), cold / warm | 31.5 million rounds of 4 pairs (8.1 GB), cold / warm |
|---|--:|--:|
| One round | 5.1 / 5.6 ms | 0.4 / 0.5 ms |
| One pair over a day | 466 / 376 ms | 75 / 45 ms |
| Minute candles of a day | 423 / 320 ms | 63 / 34 ms |
| Hourly candles of everything | 311 / 286 ms | 560 / 150 ms |
| 4,096 consecutive rounds | 1.12 / 1.12 s | 39 / 48 ms |
| Heap afterwards, with the benchmark's recording | 156 to 193 MB | 155 to 158 MB |

Each figure is from 5 or 3 reads in one run, with 3 concurrent readers. The first store had 4,184 uncompressed rounds, which is near the worst case and nearly all of its 311 ms.
So hourly candles of a year of 4,000 pairs should take about 0.9 s cold, by extrapolation. One pair's day costs 0.8 s of CPU, so a 2-core validator has little slack.
The year opens in 32 ms. An archive takes 1.72 B per result with headers and summaries, and the tree and the proof index add 0.27 B.

Compacting a round costs 1.5 ms of CPU. On 2 cores, 100 calls each of `PutTranscript` and `Append`, in alternating runs:

| | Median, ms | Slowest, ms |
|---|--:|--:|
| Idle | 9.2, 7.1, 9.1 | 18, 16, 22 |
| While transcripts are packed | 7.9, 6.9, 8.7 | 21, 29, 27 |

The scrub checks the checksums of compressed files, and compares each header with its leaf. Without pauses, the 90,200 rounds took 2.2 s, which is 13 minutes per year.
Its pauses add up to at most 4 days at any size. A year of transcripts (10 TB) adds 1.2 days at an assumed 100 MB/s, so a cycle takes 6.2 days with its 24 h interval. That is calculated.

## Tests

The [crash model](history-store.md) now compacts and prunes with spans of 6 rounds, and compares every series and candle with a walk over the chain.
I removed five steps in turn, to see whether it notices: the sync of a compressed file, the directory syncs after an archive and a pack, the extraction of an archive's prefix before a truncation,
and the tree's sync before pruning. The default seeds caught the first three. `TestCrashWhilePruningOrTruncatingArchivesLosesNothing` was added for the other two.
