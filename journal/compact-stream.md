# The compact stream

## Problem

At 4,000 pairs, format 2 has made a JSON event 851 KB and a binary one 97 KB. Each selected pair carries its own hexadecimal path, so 100 pairs cost more than all of them in binary.
1 Gbit/s would carry 147 JSON subscribers at a period of 1 s. The targets were 40 KB for all pairs, 20 KB for 100 pairs, and the last of 10,000 subscribers of 10 pairs within 50 ms on 8 cores.

All sizes below are from 144 consecutive rounds of 120 feeds on the `book` market (`scripts/record-book-market_test.go.txt`), and `scripts/compare-stream-codings_test.go.txt` prints them.
Times are from a shared machine with 32 cores and a load average of 55 to 140, so they are upper limits.

## The limit

Predict each field from the same pair's previous result, and take the order-0 entropy of each column: **5.1 KB per round.** That ignores the cost of the symbol tables, so it is slightly low.
The header, its certificate and the frontier add 0.6 to 1.3 KB, which are hashes.

## Codings of all results

| Coding | Median, bytes | Without a previous round |
|---|--:|--:|
| JSON; with DEFLATE | 851,099; 136,396 | The same |
| Binary; with zstd | 96,567; 63,162 | The same |
| A flag byte per result, and varint differences of the changed fields | 14,765 | 54,965 |
| Also predict that the age grows | 12,414 | 54,827 |
| Also omit up to 3 decimal zeros of a number; up to 7 | 10,520; 10,748 | 47,735; 52,044 |
| Also DEFLATE, in one block | 7,053 | 33,013 |
| Also a block per column | 6,375 | 29,321 |

Alone, on top of the flags, the age gains 16%, the zeros 13%, and DEFLATE per column 39%. The last row is 25% above the entropy.
The first wrong guess was that varints alone would do, and spare both SDKs a decompressor: they meet the target for a running stream, but a first event would have 48 KB, or 64 KB in base64.

The product's coding sends the age step, because it depends on the period, and the weight as 8 plain bytes, so that JavaScript needs no 64-bit arithmetic.
`go test ./internal/api -run '^$' -bench CompactResults -cpu 1 -recording DIRECTORY` gives:

| DEFLATE level | Mean; maximum; first event, bytes | Encode; decode, ms |
|---|---|---|
| Huffman only | 6,063; 6,736; 33,835 | 0.61; 0.65 |
| **Fastest** | 6,479; 7,124; 30,671 | 0.85; 0.69 |
| Default | 6,386; 7,017; 29,653 | 1.22; 0.66 |

Huffman coding alone is smallest here, because every member is counted in every round. One absent member changes all 4,000 weights, which would take at least 4 KB without matches. So the fastest level was chosen.
zstd and an arithmetic coder were not tried on the columns: at most 1.3 KB remain, and a browser would need a larger decoder.

## Selected pairs

| Random pairs | 1 | 10 | 31 | 100 | 512 |
|---|--:|--:|--:|--:|--:|
| Multiproof, bytes | 768 | 4,768 | 11,328 | 25,952 | 64,928 |

The second wrong guess was that a multiproof would meet the target for 100 pairs. Its hashes do not compress, and it is four times as large as the differences of *all* pairs.
So a selection of more than one pair in 128 gets the shared compact results. By size alone the limit would be about 15 of 4,000 pairs, but the whole tree costs a client 3,000 hashes instead of about 350, and its first event 31 KB.

| Event, with its header and history window | Bytes | Target |
|---|--:|--:|
| All pairs, binary | About 7,000 to 8,000 | 40,000 |
| All pairs or 100 pairs, as a server-sent event | About 12,000 | 40,000; 20,000 |
| The first event of a connection or committee: binary; server-sent | About 32,000; **44,000** | Missed as a server-sent event |

These add the header's size to the measured results. A crash, in which every price moves in every round, was not recorded. Its events lie between the two sizes.

## Negotiation and state

- A node of an earlier release refuses unknown parameters, and a client does not know a node's release. It ignores `Accept`, and a browser sends that without a preflight. Streams are not cacheable, so no `Vary` is needed.
- The TypeScript SDK keeps server-sent events, at a cost of 4 KB. Its timeouts, its backlog detection and its header parser then stay as they were.
- A subscriber holds only the height of its last compact round. The difference hangs on the cached round, and is encoded on first use. A subscriber whose parent was evicted gets the coding without a base.
- A view skips events, but must apply all their differences. So the transport decodes each event, and verification still runs only for the last.

## What a lying endpoint can cause

The result count precedes the DEFLATE data, and both SDKs stop at 28 bytes per result, at most 459 KB. The TypeScript SDK inflates 1 KiB at a time, and lets the event loop run in between.
A frame of 600 bytes can still stand for 16,384 results. The read-ahead limits of the Go SDK and of gateways therefore count the expanded size, and the TypeScript SDK expands one event at a time.

## 10,000 subscribers of 10 pairs

A write of 10 KB to a loopback socket took 10.5 µs in the profile. So the limit is 13 ms on 8 cores, after the upstream's and the gateway's syncs and the verification. On a link, 100 MB per round take 80 ms even at 10 Gbit/s.

`go test ./bench -run '^$' -bench Subscribers -benchtime 1x -gateway-pairs 4000` counts from the upstream's append. Its CPU time includes the setup of the connections.

| Variant | Last subscriber, median round, ms | Gateway CPU per round, ms | Load average |
|---|--:|--:|--:|
| JSON paths, from cached fragments | 213, 134 | 602, 554 | 102 to 143, 46 to 77 |
| A multiproof built and encoded for each subscriber | 278, 261, 181 | 734, 804, 688 | 64 to 143 |
| **Words encoded once per round, and copied by cached indexes** | 110, 77 | 427, 407 | 56 to 73, 46 to 77 |

The third wrong guess was that half the bytes would halve the time. The first multiproofs were slower than JSON: per subscriber, 6.5 µs built the proof, 9 µs encoded it, and collecting its garbage took 12 µs.
Each word now has its own base64 padding, which costs 3% in size, so that an event is a concatenation of shared parts. The profile of the rounds alone fell from 500 to 250 ms of CPU per round, of which 105 ms are the writes.
That is 31 ms on 8 idle cores by calculation. The cores were never idle in those runs.

**On an idle machine the target of 50 ms is missed.** Six runs on 8 of 32 AMD EPYC cores gave 92 to 103 ms in the median round, and 128 to 199 ms in the slowest, with 554 to 624 ms of CPU per round including the setup.
So the calculation was too optimistic, and the load was not the cause. The time includes the upstream's append, the gateway's verification and two syncs; the remainder is not traced.
On a real link the 100 MB of a round's proofs would take longer than the target anyway.
