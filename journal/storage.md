# Storage: log, round store and gateway

Hardware: a shared 32-core AMD EPYC VM with ext4 on a virtual disk, Go 1.26.8. Other jobs ran throughout (load average 4 during the
disk figures, 20 to 48 during the gateway figures). Options without a number were rejected by reasoning, not built.

## The write-ahead log

A validator syncs about five times per round on the price's critical path, and replaces the log once per round. The floor is one
fdatasync on allocated blocks.

`go test ./internal/wal -run xxx -bench . -benchtime 200x`, ms, p50 / p99:

| Batch | Append | Reset |
|---|--:|--:|
| 200 B | 0.17 / 0.49 | 0.17 / 0.45 |
| 8 KB | 0.18 / 0.48 | 0.17 / 0.46 |
| 200 KB | 0.32 / 1.1 | 0.35 / 1.8 |
| 16 MB | 18 / 78 | 19 / 27 |

| Reset | p50 / p99 ms | |
|---|--:|---|
| Write a zero-filled 512 KiB file, fsync, rename, fsync the directory | 1.4 / 5.6 | A script with the same system calls. Kept only for a lost log |
| Next generation in the other of two recycled files | 0.17 / 0.58 | Chosen. Measured right after the script |

Two files bring a hazard: a bit flip in the new generation's first batch would fall back to the old generation unnoticed. The same holds for
the last batch of any log, where a flip looks like a torn write. Options for a "synced up to here" mark:

- After the batch: truncation and trailing garbage destroy it together with the batch.
- In a file header: each fdatasync would write a second block.
- In its own file that is never synced (chosen): no I/O on the critical path, exact after a process crash, and only late after a power loss.

Recycled files hold old record bytes, which peers choose, so each batch carries a random log ID and its own position.

## The round store

| Option | Why not |
|---|---|
| bbolt | Two syncs a commit, and no checksum on data pages |
| Data file and offset index | A second file to check, and a 9 GB scan to rebuild it |
| Fixed-size records, with the size in the file name | Chosen. All rounds of a committee encode to one size, so the offset is computed and repair is in place |

A lookup by round number needs no index either. Round numbers grow at least as fast as record indexes, so each probe bounds the answer from both sides.

For `last_priced`, a backward scan reads 9 GB for a pair that has been unpriced for a year, a snapshot needs that scan after damage, and a pointer per
pair adds 19% to each record. A `no_price` result has an unused 8-byte weight, which holds the pointer: two reads and no extra byte.

`go test ./internal/store -run xxx -bench History -benchtime 1000x -history-rounds N`, 120 members and 400 pairs, with the file evicted from the page
cache before each operation (the hypervisor's cache is not), ms, p50 / p99:

| Rounds | Close and open | Random round | `last_priced` | Heap |
|--:|--:|--:|--:|--:|
| 20,000 | 0.96 / 1.9 | 0.25 / 1.3 | 0.28 / 0.92 | 1.1 MB |
| 1,050,000 | 1.0 / 4.0 | 0.37 / 2.7 | 0.32 / 1.4 | 1.1 MB |

Append takes 0.40 / 1.06 ms (`-bench Append -benchtime 1000x`). The log's 8 KB figure shows that zero-filling ahead would save 0.2 ms of a 650 ms budget.
It was left out: the fill would either stall one round in a hundred on all nodes at once, or need a second writer.

The scrub reads in 4 MiB bursts. At an even rate it would wake 30 times a second, and at about 70 µs a wake-up that alone is the round's CPU budget.

## The gateway

Failing over to the next upstream costs a timeout, so the gateway streams from all and stores the first verified copy. With one paused and one lying
upstream, a round takes 6.1 / 10.6 ms (p50 / p99) from the honest upstream's store to a subscriber of the gateway, with both verifications
(`GOMAXPROCS=8 go test ./internal/gateway -run xxx -bench Tip -benchtime 300x`).

Racing wastes CPU during catch-up, so the upstream that delivers a bulk batch gets a lease, which it keeps only at 200 rounds a second or more.

`GOMAXPROCS=C go test ./internal/gateway -run xxx -bench CatchUp -benchtime 1x -count 3 -catch-up-rounds N`. The upstreams share the cores.

| Upstreams | C | N | Rounds a second |
|---|--:|--:|---|
| One gateway | 8 | 10,000 | 2,743, 2,768, 2,648 |
| Eight validators | 8 | 10,000 | 2,448, 2,502, 2,507 |
| Eight validators, at the highest machine load | 8 | 4,000 | 2,268, 1,636, 2,048 |
| The same without the lease, just before | 8 | 4,000 | 1,598, 1,599, 1,614 |
| One gateway | 4 | 4,000 | 1,624, 1,610, 1,656 |
| One gateway | 2 | 4,000 | 958, 952, 938 |
| One gateway | 1 | 4,000 | 500, 501 |

I expected an eightfold loss without the lease. It is far smaller, because a subscription that falls 16 rounds behind is dropped anyway.

The pairing check takes 1.8 of the 2.0 ms of CPU per round, so 2,000 rounds a second need five to six cores. Checking only the last certificate of a batch would
authenticate every header through the hash chain, but a lying upstream could then plant invalid certificates that the gateway serves to clients.
Randomized batch verification in `chain.StandardVerifier` would be sound, and is the next step.

Three first versions were wrong:

- A transcript found damaged after the start-up backfill stayed missing until the next periodic pass. The store now hands such heights to the repair loop.
- In a tree that started at once, a leaf could backfill before its upstream had, and then waited for the periodic pass. Incomplete passes now retry with backoff.
- Append required the pending committee's document. A member that had not approved it learns its hash from that very round, and stopped. Only the
  current and next committees are required now.
