# Keeping the latest price ahead of other load

## History took the slots that a read of the latest price needs

A review found that 150 slow downloads made 5 of 5 reads of a restarted client fail. The SDKs of 0fe89c5 check an endpoint's branch with
`/v1/rounds?from=N&limit=1`, and every range took one of 128 history slots. Released clients cannot change, so the server had to.

A request waited in two queues: for a slot, which bounds memory, and for a worker, which bounds CPU. Fast downloads keep up to 8 chunks
each in the workers' FIFO, so committees, handovers and the status waited behind history too, although they took no slot.

| Option | Verdict |
|---|---|
| No slot for any `limit=1` | Rejected by arithmetic: a whole JSON round holds about 110 KB per client that does not read. No SDK asks for that form |
| No slot for one binary round, or 16 proven results | Kept. It is no larger than a latest round |
| No slot for any past round of a stream | Rejected for the same memory. Rounds that fit the cache are shared, so those take none |
| A second pool of workers | Rejected: it adds to a validator's 25% of a core, or takes a fixed part from history |
| Urgent steps skip one of two FIFO semaphores | Kept. One CPU budget, at most one waiting step per worker ahead, and no starvation |
| Only slot holders yield | Rejected: `/v1/prices?round=N` takes no slot, and would still queue ahead |

`BenchmarkLatestUnderHistoryLoad` on 4 cores of an idle machine, three alternating runs, 150 downloads:

| Limits, downloads | 0fe89c5: failed reads; max | Now: failed reads; max |
|---|---|---|
| Gateway, slow | 0; 438 to 468 ms | 0; 6 to 11 ms |
| Gateway, fast | 83%; 2 s | 0; 3 to 10 ms |
| Validator, slow | 29%; 2 s | 0; 15 to 26 ms |
| Validator, fast | 83%; 2 s | 0; 24 to 36 ms |

The two changes were measured only together. Each has its own test, which fails without it by construction: one takes every slot, and one fills the workers' queue.
A validator is slower because each of its three requests waits out one step's pause at a 25% duty cycle.

Left open: a flood of urgent requests queues like any flood of requests. Per-client limits belong in a proxy.

## The lab measured its own scheduler

`scenarios/read-load.toml` had a p99 of 220 to 270 ms against a target of 20 ms, with a p50 of 0.3 ms. Grouped by 100 ms, the slow reads
fell in the 50 to 500 ms in which the subscribers received a round. The candidates were the gateway's fan-out, the SDK, and the generator.
Single runs on a machine with a load average of 12 to 28:

| Variant | p99 |
|---|--:|
| 0fe89c5: readers and subscribers share a process and its clients | 88 ms |
| The same subscribers, and `bench/load` as a separate reader | 4.5 ms |
| One process, shared clients, buffered history writes | 181 ms |
| One process, separate clients, buffered writes | 90 ms |
| One process, separate clients, one write per event | 70 ms |

The second row clears the gateway. My first guess was the history file's mutex, with one system call per event. It was wrong: buffering gained nothing, so it
is not kept. Separate clients halved the tail in one pair of runs, probably because all subscriptions of a client verify a round under one mutex, but the first row shows that
the noise is as large. What remains in every variant with one process is 10,000 subscribers that become runnable ahead of each read.

Real subscribers are other processes, so the lab now runs them in a child. On an idle machine, three alternating runs each: **108, 131 and 203 ms before, and 5.1, 6.7 and 9.2 ms now,**
with the same 645,000 reads. The p99 of price age fell from 107 to 329 ms to 36 to 47 ms, because the observers shared that process too. This corrects a measurement,
and is no faster product: a program that holds thousands of subscriptions still delays its own reads, and should use one view.

The lab and `bench/load` now share `internal/faulttest/load`.
