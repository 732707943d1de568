# Keeping one endpoint from stopping the TypeScript SDK

**Problem.** A review of 0fe89c5 found that one endpoint could block the event loop for 114 s with a list of public headers, make one
page cost gigabytes, stretch an average by a timeout per round, and answer for a current time with retired keys. A gateway whose history
slots were taken stopped every restarted client, because the check for another branch was a precondition of a read.

Figures are from Node.js 20.20 on loopback, on a shared 32-core machine with a load average of 50 to 120, so times are high. Each is one run.

## Decoding

`getRounds(1, 1000)` against an endpoint that sends only the given body. Each cell has the peak resident memory and the longest block of the
event loop. Each column adds one change to the one before.

| Body, concurrent reads | 0fe89c5 | 4 MiB and 200,000 values | Two slots, and yields in turn | Count while reading | Release the text |
|---|--:|--:|--:|--:|--:|
| 32 MiB of `{},`, 1 | 1,067 MB, 10.4 s | 117 MB, 54 ms | | | |
| 4 MiB of `{},`, 32 | 1,049 MB, 8.6 s | 544 MB, 447 ms | 216 MB, 70 ms | 135 MB, 160 ms | 135 MB, 133 ms |
| One string of 4 Mi two-byte characters, 32 | 439 MB, 349 ms | 506 MB, 426 ms | 324 MB, 74 ms | 430 MB, 62 ms | 264 MB, 71 ms |
| 199,000 distinct keys, 1 | 127 MB, 372 ms | 140 MB, 206 ms | 136 MB, 250 ms | 137 MB, 220 ms | 128 MB, 184 ms |
| The same, 32 | 838 MB, 5.9 s | 837 MB, 3.1 s | 478 MB, 378 ms | 542 MB, 377 ms | 375 MB, 315 ms |

- `JSON.parse` cannot stop at a count, and a streaming parser in JavaScript would slow every honest read. Counting `,`, `[` and `{` first bounds it.
- **Wrong guess:** that a bound per response is enough. 32 reads multiply it. A body over 128 KiB now needs one of two slots of its endpoint.
  The slots are per endpoint, or a hung liar would hold them against the honest one, and history has its own.
- **Wrong guess:** that the rest was garbage. An error's stack trace refers to the buffer, so each rejected body lived as long as its error.
- **Wrong guess:** that slots per client are enough. Seeds 454 and 500 of the lying endpoint, with 14 clients in one process, reached 258 and 303 MB.
  With slots per process they take 177 to 208 MB.
- The first yield gave each waiter its own `MessageChannel`, and all of them resumed in one iteration of the loop. They now queue.
- lossless-json builds strings by the character, so committees go through `JSON.parse`, with a large `expiry_round` quoted first.
- **Not reached:** 32 concurrent ranges of whole rounds against the worst bodies still exceed 256 MB. A limit on distinct keys was not built, because
  permuted keys would presumably cost as much.

An honest range of 20 rounds of 4,000 pairs took 1,514 ms before and 1,442 ms after the first change, and its longest block fell from 520 to 64 ms.
One round of 16,384 pairs still blocks for 0.3 to 0.4 s.

## Deadlines

| Option | Outcome |
|---|---|
| Abort an attempt after one timeout | Not built: an honest average of 100 pages, or a first read across many handovers, would never finish |
| Ask the next endpoint after that timeout, and keep the attempt running | Chosen. The average of 30 one-round pages fell from 12.4 s to 0.9 s, with test setup |
| That alone | **Failed.** After the honest endpoint had answered `stale`, the read waited a timeout per request of the liar: 10.5 s for `getLastPrice` |

So once an endpoint has given a stale or missing round, the others get one more timeout, which only a newly verified handover extends. A short page
ends a range, and reads of one past round are hedged like the latest. A stream event and the documents that it needs share one deadline.

## Searches for a fork

Both the branch check and the check of a node's fork report run in the background, one per endpoint. With no wait at all, a client on a prompt endpoint
would return one price of the other branch first, which 0fe89c5 did not. So a read waits for half the hedge delay, less than a silent endpoint costs it anyway.
The checkpoint's header is kept, because a late answer must still be compared with it.

## Retired keys

Storing each handover's timestamp would change the checkpoint format. Instead, a header of an ended term may be at most the age limit of a price later
than the next term's first sample time. Retired keys can thus misanswer for the first 75 s of the next term, and no later.

## The lying endpoint

`npm run test:faultproxy -- -v -first-seed S -seeds N` runs the cases of `internal/faulttest/faultproxy`: 14 reads at once, each on its own client, with a timeout of 5 s.

| SDK | Seeds | Failed | Slowest read | Peak memory |
|---|---|--:|--:|--:|
| 0fe89c5 | 61 to 200 | 14 | 14.7 s | 433 MB |
| Now | 1 to 600 | 0 | 8.5 s | 198 MB, median 118 |

On 0fe89c5, seeds 97 and 125 show the memory fault, and 69 and 132 the missing deadline. The other findings are too rare for 140 seeds, so these were
selected by the lies that they draw: 60 for the short pages, 323 and 1528 for the list of headers (18 s and 11 s), and 1437 and 1509 for the retired keys
("round 5 is stale"). All pass now. The default 16 seeds would find few of them, so each fault also has a test of its own.

A review then found two faults that no seed can, because each case has one read per client and a current chain: the backoff of refused history reads
delayed the next latest read by 0.5 to 1 s, and `getLastPrice` on a stale round without a price gave `no_price` where Go gives `stale`.
