# Serving and verifying reads

Hardware: a 32-core AMD EPYC VM, Go 1.26.8, **shared with other test clusters**. During the load runs 6 to 31
cores were busy with other work, at times with several hundred runnable threads, also on the server's cores.
CPU per request is comparable between runs. Tail latency is not, and needs a rerun on an idle machine.

```
taskset -c 8-31 go test ./bench -run '^$' -bench . -benchtime 1x       # a real gateway on CPUs 0-7
go test ./client -run '^$' -bench 'VerifyRound|Delivery' -cpu 1
taskset -c 24-31 go test ./client -run '^$' -bench CatchUp -benchtime 3x
```

All use 120 members and 400 pairs (catch-up: 4 members) and check every answer. The load benchmarks use Zipf 1.1
popularity and publish a round every second.

| Work | Target | Measured |
|---|---|---|
| Single-pair reads, capacity | 100,000/s | 113,000 to 180,000/s (6 runs), 27 to 32 µs of server CPU each |
| The same on a schedule of 100,000/s | p99 10 ms | **Not shown.** p50 0.7 to 1,850 ms, p99 158 to 2,918 ms (9 runs) |
| Last of 10,000 subscribers of 10 pairs | 150 ms | Median round 60 to 213 ms; worst round of a run 78 to 589 ms. **2 of 12 runs met it in every round** |
| Verifying a round, one core | 5 ms | JSON 2.8 to 3.3 ms; binary with HTTP 2.0 to 2.3 ms |
| Store append to verified snapshot, one core | | p50 2.0 to 2.3 ms, max 8.4 ms |
| Verified catch-up from a validator, 8 cores | 2,000 rounds/s | 2,600 to 3,440 rounds/s |

The scheduled load needs about 3.5 of the 8 cores. When other processes took more than the rest, a backlog formed,
and latency counts from the scheduled time. One run in a lull gave p99 2.9 ms, before the fast path and with
`GOGC=1600`; that suggests the target is reachable, and does not prove it.

## Single-pair reads

Each part of a round is encoded once, on first use, and an answer is two copies. The handler was then 15% of the
profile. System calls were 16 µs of 45 µs, and most of the rest was `net/http`'s server loop: a background read
goroutine, five deadline changes, and a cloned and sorted header map per request.

Three alternating runs each, closed loop:

| Variant | Server CPU per read | Reads/s | RSS |
|---|--:|--:|--:|
| `net/http` server | 48, 48, 52 µs | 101k, 98k, 73k | 50 MB |
| Fast path | 28, 31, 31 µs | 167k, 143k, 123k | 49 MB |
| Fast path and a 64 MB heap ballast | 28, 29, 30 µs | 119k, 91k, 93k | 117 MB |

- **Chosen at first: the fast path**, since [removed](serving-load.md#the-second-http-loop). It keeps `net/http`'s parser and the same handler, and
  gives the connection to `net/http` at the first unusual request. A test compares both paths on the same bytes.
- **Wrong guess: garbage collection.** One noisy pair of runs showed 50 against 36 µs with `GOGC=1600`. Alternating
  runs with a ballast gave 2 to 6 µs, no gain in capacity with the fast path, and twice the memory. Rejected.
- Not built: fasthttp, which would add a second parser and lacks the stream's cancellation; and a cache from request
  bytes to response bytes. The latter could remove the parser and router, 7 µs, above a floor of 14 µs of system calls.

## Subscribers

A subscriber is a cursor into the store with a write deadline, not a queue. Live delivery, catch-up and resuming are
then one loop, and a slow subscriber holds no rounds. `TCP_NOTSENT_LOWAT` bounds its kernel memory without limiting a
long link. The stream is not chunked, so an event is one write. A round costs the gateway 0.7 to 0.9 s of CPU for
10,000 events of 9 KB, connection setup included, and the process takes about 380 MB.

The SDK subscribes to whole binary rounds: 8.4 KB is no more than 10 pairs with proofs in JSON, and the server then
needs neither JSON nor the Merkle tree on the path of the price age.

## Reads must not delay votes

On one core, Go polls sockets only every 10 ms while a goroutine runs, and each runnable handler is ahead of the
protocol. A concurrency limit alone does not help, and a refusal costs as much as a cached answer. So requests are
delayed to 1,000 a second, and expensive work runs in short steps on one worker that sleeps 75% of the time.

Round trip of an echo socket in the serving process, on one core, under 200 flooding clients (4 runs):

| Limits | p50 | p99 | Answers/s |
|---|--:|--:|--:|
| No load | 0.25 to 0.40 ms | 3.0 to 4.5 ms | 0 |
| Validator | 0.26 to 0.30 ms | 3.5 to 4.2 ms | 940 |
| Gateway (no pacing) | 66 to 70 ms | 186 to 221 ms | 1,050 |

## Trust in the SDK

- The checkpoint lists every term, not only the current committee. That is about 100 bytes per handover, and lets
  a client verify history while each committee stays confined to its own rounds.
- `/v1/handovers` first took a round number. A node that started from a checkpoint could then not tell "none" from
  "unknown", so it takes the committee's hash. Handovers are found by binary search, since a committee never returns.
- Refusals are unsigned, so `skipped` and `delisted` are proved from a certified round before they are returned.
- Heartbeats do not prove liveness: a partitioned node sends them. The SDK times the next round instead. Review then
  found that an endpoint could send each stale round just before that timeout, hence the check on catch-up speed.
- Endpoints are tried one at a time, so k hung ones cost k timeouts. Racing them was not built: in a partition every
  subscriber would poll every endpoint.
