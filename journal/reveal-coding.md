# Coding reveals as differences

## Problem

With bounds, a report has 57 bits per pair. A validator among 120 sent 2.2 to 3.3 MB per round at 4,000 pairs, and at 100 Mbit/s each 0.1 MB adds 8 ms
to the price age. The target is 1 MB on order books.

## The reference

`scripts/record-reports.go.txt` ran three production feeds on each simulated market for 75 s, and `scripts/compare-reveal-codings_test.go.txt` coded their
last 30 reports. Cells are bits per pair for the whole reveal. The certified price is approximated by the median of the three reports, with that report's bounds.

| Market, age of the reference | Own previous report (chosen) | Certified result | No reference | XOR with the own report, then Zstandard |
|---|--:|--:|--:|--:|
| `book`, 4,000 pairs, 1 s | 9.0 | 22.6 | 47.8 | 15.4 |
| `book`, 2 s | 11.2 | 23.5 | 47.8 | 19.2 |
| `book`, 30 s | 25.4 | 27.7 | 47.8 | 37.6 |
| `noise`, 4,000 pairs, 1 s | 22.3 | 22.1 | 37.8 | 30.5 |
| `noise`, 30 s | 23.3 | 23.3 | 37.8 | 31.4 |
| Streams, 400 pairs, 1 s | 12.0 | 26.4 | 51.2 | 17.5 |
| Streams, 30 s | 29.8 | 31.5 | 51.2 | 40.6 |

The own report wins or ties everywhere. It also needs no agreement about which round the receiver holds, which overlapping rounds and lagging members would complicate.

119 reveals of 4,000 books are then 0.54 MB at 1 s, and 1.5 MB at 30 s. On `noise` they are 1.3 MB. So the target holds at 1 s and not at 30 s.
These totals are computed from the sizes; no network of 120 was run.

Recorded books have too few pairs for a report, so each second of a book stood for one pair, without bounds. Cells are bits per price, instead of 32.

| Recording | 1 s | 30 s |
|---|--:|--:|
| Binance, BTC and ETH (nkaz001/hftbacktest) | 7.3 | 13.8 |
| Bybit, BTC perpetual (the same) | 4.7 | 12.1 |
| FXCM and OANDA, two currency pairs (QuantConnect/Lean) | 1.8 | 5.3 |

BTC and ETH are the busiest books. At their 7.3 bits, with the 5.5 bits of the simulated bounds and ages, 119 reveals would be 0.76 MB.

## The coding

- A midpoint is a multiple of half a tick, so a token names a unit of 5 times a power of ten, and a bit length. A changed price on `book` is typically a multiple of 500 codes.
- The earlier estimate of 0.37 bytes per pair had no bounds. They are now the larger part: on `book` at 1 s, 22% of the prices change, and the differences of
  the lower bound, upper bound and age have entropies of 1.8, 1.8 and 1.9 bits.
- On `noise` the values of the bounds have 2.3 bits and their differences 3.3. On `book` it is 5.5 and 1.8. So the encoder tries both for each column.
- One symbol for both bounds has 2.5 instead of 3.6 bits on `book`. That would save about 5 ms at 100 Mbit/s, and needs an escape code. It is not built.
- The archive's coding does not fit: it predicts a member's quote from the other members of the same round, which a sender does not have yet.

A reveal of 4,000 pairs takes 0.2 ms to encode, once for all peers, and 41 to 44 µs to decode in a loop, or 5 ms for 119. Single calls on the recorded reports, under load, took 60 to 84 µs, or up to 10 ms for 119.
One pass for three columns, and no branch for the end of the extra bits, gained 6 to 11% in three alternating runs. I had expected a third.

## Why the transport holds the reference

A connection loses and reorders no bulk message, and both ends see its end. So a reference that belongs to the connection cannot be missing, and needs no
acknowledgement, identifier or second request. The protocol receives the same bytes as before. A member's two reveals can only be coded in the order in which they are released,
so the size of one says nothing about a report that is still secret.

Only the broadcast is coded. A relayed reveal has another author, and would replace a good reference with a poor one.

## Real processes

The lab ran 10 validators with 4,000 pairs in five regions, at a period of 1 s, for 25 rounds. 8 Mbit/s gives 9 peers about the transfer time that 119 have at 100 Mbit/s.
The machine was under other load. Old (b6434fc0) and new alternated three times.

| | Uncoded | Coded |
|---|---|---|
| Sent per validator and round, kB, with the gateway's traffic | 342, 361, 337 | 110, 116, 117 |
| Price age p50, ms | 751, 808, 770 | 567, 598, 586 |
| Price age p99, ms | 1,122, 1,190, 935 | 811, 807, 876 |
| CPU per round, ms | 103, 105, 87 | 82, 73, 79 |
| Runs that passed the lab's checks | 0 | 3 |

## Left as it was

The simulator, the pacing of relays and `Timing.GetRevealTransferTime` still count the uncoded size. That is the size of a relayed reveal and a bound for every other,
so timeouts hold on any market. The simulator's price ages under a bandwidth limit are therefore too high.
