# Bounding what clients cost a server

Hardware: 32-core AMD EPYC VMs. "Idle" figures are three alternating runs on a machine that ran nothing else. "Loaded" ones are single
runs on a machine with a load average of 25 to 400.

## The second HTTP loop

`taskset -c 8-31 go test ./bench -run '^$' -bench PairReads -benchtime 1x`, gateway on 8 cores, idle. The second column also has the
connection wrapper and the two-pass body writer below.

| | With the loop (25680f9) | `net/http` only (6066530) |
|---|--:|--:|
| p50 at 100,000 reads/s, ms | 0.43, 0.43, 0.44 | 0.45, 0.39, 0.40 |
| p99, ms | 4.4, 4.3, 4.3 | 6.9, 4.9, 5.7 |
| CPU per read at that rate, µs | 42, 42, 42 | 58, 55, 55 |
| Capacity, thousand reads/s | 264, 285, 271 | 162, 178, 180 |

Removed (`variants/second-http-loop.patch` has its three files). The loop gives half as much capacity again, but 100,000 reads a second
still fit, 1.4 ms at p99 is not noticeable, and the SDKs now share one request among the reads of a round. It also assembled whole
responses in memory, which was part of the next fault.

## Clients that never read

Each blocked response held its own copy of the body, 280 KB for 400 pairs, and up to 128 KiB in the kernel: 10 to 12.5 GB for 15,000.

| Step | Reason |
|---|---|
| Write from the cached parts through a 16 KiB buffer, and count the length in a first pass | A body is never copied whole |
| `TCP_NOTSENT_LOWAT` of 16 KiB, `TCP_USER_TIMEOUT`, and a reset instead of a close | Socket memory counts towards a cgroup's cap too |
| Beyond 1,024 blocked writes, reset those with a closed receive window | A time limit alone would also drop subscribers behind a congested link when a round goes out |
| Past rounds need a slot, and a waiter preempts a holder that does not read | Each pins its own round. Before, 8 such ranges blocked audits for 60 s |

Rejected by reasoning: a byte budget that aborts the oldest write at once, which kills honest readers under honest overload; and slots for
every large response, behind which live subscribers would wait for seconds.

`go test ./internal/gateway -run '^$' -bench NonReaders -benchtime 1x`, loaded, gave 311 to 766 MiB at 400 pairs, but **957 MiB** for
streams of history at 4,000. Two faults remained. Those streams waited for a slot without a timeout, so an audit would have queued for
minutes. And half of the memory was garbage. With a 2 s wait and a soft memory limit it was 727 MiB.

## A validator on one core

The limit of 1,000 requests a second ignored what a request costs, and the metrics listener had no limit. Now one token bucket of CPU time
pays for measured steps and for estimated socket I/O. The first 200 µs of a request are free, so a price never waits behind expensive requests.
Accepts shared the requests' bucket and are sequential, so each waited behind all pollers: that was the 7.3 s for 60 new connections.

`go test ./bench -run '^$' -bench LoadedValidator -benchtime 1x`, loaded: counted in 15 of 15 rounds under each of eight loads, at 11 to
55% of the core. That is above the nominal 25%, because cheap requests, accepts and timers are outside the bucket.

## Fan-out

Closing one channel made 10,000 goroutines runnable, and a read waited behind them. A semaphore around the write would let a blocked
subscriber stall the rest. Instead each subscriber wakes the next, in half as many chains as there are threads, so idle threads poll the network.

| `bench/load`: 10,000 subscribers and 20,000 SDK reads/s, gateway on 6 cores, idle | All at once | In turn |
|---|--:|--:|
| Read p99, ms | 47, 41, 53 | 2.3, 2.5, 2.2 |
| Binary delivery p50, ms after the timestamp | 71, 67, 76 | 64, 70, 72 |
| Last of 10,000 JSON subscribers (`BenchmarkSubscribers`), median round, ms | 61, 71, 66 | 87, 86, 88 |

Chosen, at a cost of 20 ms for the last JSON subscriber.

## One pair's history

A new binary format was not needed: a range with `pairs` already has the proof, and only had to be fast and addressable by time.
`go test ./internal/api -run '^$' -bench History`, 1,000 rounds of 400 pairs, cold page cache, 8 cores, idle, p50 in ms:

| Variant | Gateway | Validator |
|---|--:|--:|
| Chunks of 16 rounds on all workers, a whole tree for each round | 117, 112, 119 | 984, 987, 1,086 |
| With the Merkle index | 77, 83, 77 | 344, 465, 385 |
| With a sliding window instead of a barrier, pooled frames and exact buffers | 59, 50, 53 | 366, 355, 376 |
| With faster decoding of results | 128\*, 53, 51 | |
| With a minimum heap of 32 MiB | 50\*, 31, 33 | |

\* The host was short of CPU during that run.

- Wrong guess: 64 µs for a tree. It took 170, so parallelism alone missed the 100 ms. The index stores the top four levels, for 12% more disk.
- Wrong guess: the disk. A warm cache changed nothing. The collector, on a heap of a few MB, is over half of the time: `GOGC=1000` gave 31 against 75 ms
  (loaded, after the second row). A minimum heap looked unnecessary on 8 cores, but a loaded gateway on 4 took 95 ms without it and 44 with it.

## Member statistics

Comparing codes within the median's decade, instead of floats, left 0.7 ms a round, of which reading and decoding 210 KB is two thirds: 2.8 s for
1,000 rounds on a validator, down from 4.9 s. Caching 4 KB a round makes it 26 ms, and a task fills the cache every minute. The first minute after a start stays slow.
