# Candles, and one pair over a time range

## Problem

One pair's history was available only as proven rounds, 1,000 at a time, and there were no candles. The targets were 1 s for one pair over a day of 86,400 rounds, and 1 s for its hourly candles over a year.

## What can be verified, and at what cost

A proven result takes a header and a path, about 3 KB, and the node hashes a sixteenth of the round's tree for it: 190 Keccak calls at 4,000 pairs.
A proven day is therefore 260 MB and over 10 s of hashing. No coding of the answer reaches 1 s, because no header commits to a column of one pair. So there are three levels:

| Read | Proof | Why |
|---|---|---|
| `/v1/series`, `/v1/candles`, and the SDKs' `Unverified` methods | None | They are for one's own gateway, which has verified every round |
| `ReadCandles` | The round of each of the four prices | An endpoint can hide a price, but cannot invent one. Four proofs replace 3,600 |
| `ReadPriceHistory` | Every round | Only this proves an extreme or a gap |

The default of the SDKs and commands is the verified read, and the other has `Unverified` in its name. A candle's proofs are requested from the endpoint that sent it, inside the same attempt, so that a forged one causes a failover.
Attaching them to the candle was rejected by reasoning: it would save round trips but no work of the node, and would need a second verifier in each SDK.

## Gaps

The first plan took the skipped rounds as the periods in an interval minus its published rounds. A timestamp differs from its sample time, so that is off by one whenever a round crosses a boundary, and would name false gaps.
The store now counts them from round numbers, for which an hour's summary records its previous and last round.

## Limits without limits on the range

The cost of a request depends on its alignment to the stored hours, and on how much is archived. A limit on the range would be too low for one case or too high for the other.
So a page ends after 2 s with a cursor, and each read of the store is a worker step, within the node's CPU budget for history. The body is written while it is read.
A step reads up to one archive of 4,096 rounds, about 30 ms at 4,000 pairs, which is longer than other steps. The latest price needs no worker.

## Measurements

`BenchmarkSeries` serves a real, compacted store of 90,001 rounds of 4,000 pairs, whose results repeat 144 recorded rounds of the `book` market. The node and the Go SDK share a process with 8 threads, and the page cache is warm.
The machine's 32 cores had a load average of 75 to 190, so the times are upper limits, and vary by half between runs. Each is the median of 3 reads, in ms.

| One pair over a day, unverified | HTTP | Go | TypeScript | Command |
|---|--:|--:|--:|--:|
| First version | 1,305 | 2,442 | 2,840 | 2,462 |
| Decode one result of a round that is not archived | 654 | 1,544 | 1,670 | 1,410 |
| Also read three pages ahead; three runs | 684, 1,165, 793 | 810, 1,205, 1,121 | 1,201, 1,382, 1,172 | 991, 1,315, 849 |

**The worst gap was not the archive.** The newest 4,000 rounds are not compressed yet, and each was decoded whole for one pair, which took longer than the other 82,000.
Decoding only that result also took the hourly candles of a day from 699 to 38 ms.

Next came the SDKs, whose pages were serial: read, encode, transfer, decode. Pages now end on a fixed grid, so their cursors are known in advance.
That halved a verified hour too, from 3,107 to 1,532 ms in Go, together with a path that encodes only the groups of its own subtree (12% of the profile before).

Reading ahead needed two more rules, both found by reasoning and then tested:

- A span that ends after the node's newest round is short, and a later span, answered a moment later, may have rounds. That would leave a hole. So the last page says `reaches_end`, and an SDK stops at a span without it.
- A validator with 4,000 pairs serves one list at a time, and refuses the others. After a page that was read ahead fails, the SDKs continue serially.

What remains of a day is 0.6 s of CPU to decode tiles of 64 pairs, 0.3 s to encode JSON, and the client's parser. A binary series would remove the last two, and was not built.
**The target of 1 s was met in 5 of those 12 measurements, and never from TypeScript.** [The manual](../docs/performance.md#candles-and-long-ranges) has the other reads.

The year has 30 s rounds and 16 pairs, because appending 31 million rounds takes hours. Its 8,760 candles come from 257 archives, and a year of 1 s rounds has 7,700.
The store alone reads those in 150 ms, or 560 ms from a cold cache, so such a year should take under 1 s. That is an extrapolation.

`oracle history --unverified --csv` peaked at 29, 53 and 62 MB for 2,880, 86,400 and 1,051,200 rows.
