# Go SDK: load, forks, roots of trust and derived prices

## Reads collapsed at a distance

**Problem.** `GetPrice` was one HTTP request per read. At 170 ms, 20,000 reads a second need 3,400 connections in flight, and the
transport kept 64 idle ones, so nearly every read dialed. Once latency passed the hedge delay each read also dialed every other
endpoint, which kept latency above the hedge delay.

| Option | Verdict |
|---|---|
| Raise the idle pool, cap connections | 100 HTTP/1.1 connections carry 590 reads a second at 170 ms. Arithmetic rules it out |
| Share a request per pair | With 400 Zipf-distributed pairs nearly all are in flight at once: about 400 connections. Not built |
| HTTP/2 to the gateway | One connection, but still 20,000 requests and Merkle checks a second, and no help with released gateways. Not built |
| Cache the round until the next sample time | No requests, but a round can be published up to 15 s before that time on the local clock, so "latest" would change its meaning. That is the local view's job |
| **Share one request for the whole round** | One request in flight at any rate; 8.4 KB once per round and a 304 otherwise. Chosen |

`singleflight` cannot cancel a fetch that nobody waits for, so abandoned history reads would queue without bound behind the 32
slots; `sharedReads` counts waiters. A caller can join a request that was sent before the client verified a newer round, so it
compares the answer with the round that was verified when it called, and repeats.

Returning to the preferred endpoint by trying it first after a backoff was rejected on paper: with sharing, one attempt at a hung
endpoint delays every read by the hedge delay. Probes run in the background instead.

Wrong guesses:

- The backoff moved an endpoint's retry time only when that time had passed. With three failing endpoints, the earliest of three
  jittered times admitted a pass over all of them: 106 passes in 10 s. Every failure now moves it.
- Bounding the read connections made a handover worse for a client with many subscriptions, because each fetched the new committee
  and they queued behind 34 connections. Found by reading, and confirmed in virtual time; proofs are now shared per endpoint.

### On separate machines

Five VMs with tunnels between them: 10 validators (8 cores) and two gateways (4 cores each) at one site, and a reader and 10,000
subscribers (4 cores each) 170 ms away. `bench/load`, 20,000 reads a second, 400 pairs. No read failed in any run of the new SDK.

| SDK | Period | Read p99 | Sockets | Subscribers |
|---|--:|--:|--:|---|
| Released, 2,000 reads a second | 10 s | 343 ms | 1,032 | None running |
| Released, 20,000 | 10 s | A 10 s run did not end within 50 s | | None running |
| Shared request | 2 s | 179, 176, 560 ms | 1 | **Collapsed**: 13,095 of about 420,000 deliveries |
| Also the subscription changes below | 2 s | 653 ms | 2 | All rounds, p99 6.4 s |
| The same | 10 s | 605, 659 ms | 2 | All rounds, p99 9 to 11 s |
| Also an early hedge, margin 25 ms | 10 s | 355 ms | 2 | |
| Margin 10 ms | 10 s | 278, 277, 298 ms | 3 | All rounds, p50 1.1 s, p99 8.6 s |

The good figures of the third row were luck: the subscribers had collapsed, so the link was idle. Two faults showed only here.

**Subscribers amplified congestion.** One round for 10,000 whole-round subscribers is a burst of 84 MB, of which the link lost
packets. A round that was 1 s late made every subscriber reconnect and fetch it again, and each delivery reset the timeout. With
starts spread over 20 s the collapse began at about 8,000 subscribers, so it was not the initial dials, as first guessed. Three changes,
measured only together: the timeout grows with each silence and decays by an eighth per delivery; a subscription waits on if another
has the round from the same endpoint; and 512 connect at once. Separate processes get only the first. The remaining delivery tail is
consistent with TCP's retransmission backoff on that link; on one machine the same subscribers have a p99 of 0.4 s.

**One lost packet delayed every read** by a retransmission timeout, to about 565 ms, since all share one request. Under continuous load
the previous answer predicts the next one's latency well, so the hedge now starts 10 ms after it. That caps a read at two round trips
plus the margin once the second endpoint's connection is open, and at three before. Two staggered requests to one endpoint were not
built, because the losses came in bursts at that gateway.

## Local view

One core of a loaded machine, 400 Zipf-distributed pairs, real clock:

| Change | Canonical pair | Lower case |
|---|--:|--:|
| Look the pair up before normalizing it | 208 ns | 627 ns |
| Allocate the `Price` in an inlined wrapper, so that it stays on the caller's stack | 121 ns | |
| Also cache spellings | | 213 ns |

Half of what remains is `time.Now` (about 60 ns here). A cached clock was rejected: a paused process must not read an old price as
fresh. Returning `Price` by value was rejected too, because an ignored error would then give the price 0 instead of a panic.

## Forks

Comparing a header with the checkpoint alone misses a branch that has outgrown it: round 30 at height 44 is consistent with round
10 at height 20. Linking every header would fetch up to 40,000 of them after two weeks. The client instead asks the same endpoint for
the checkpoint's round, which exposes any honest node on another branch for one round trip. A lying endpoint with a forged quorum
can still pass; only a subscription excludes that.

A fork stops the client, because failing over would pick a branch by endpoint order. That gives whoever holds old keys a way to
stop clients, so a contradiction that involves a committee retired for longer than the age limit fails only that answer.

## Roots of trust

With an age limit on the root in memory, a client that read only history would expire while in use, and `--round 2` would write a
checkpoint that is expired at birth. Storing the time of verification instead of the header's time would be wrong: verifying round 2
today says nothing about today's committee. So a history read first advances a stale root.

## Derived prices

`chain.Price` stays the wire code, and SDK users get `chain.Decimal`. Its 18 digits hold any product of two prices, and thresholds
that have more digits than a price. `Snapshot` no longer embeds the round, whose results would expose the code again.

An average is refused until a round at or after its end exists. Treating the tail as a gap would make "the last hour" always
incomplete, and filling it would give answers that change later; `GetRecentAverage` ends at the latest round instead.

## An independent review of both SDKs

Each row was a failing test first. The rows marked TS also held for the TypeScript SDK.

| Counterexample | Cause | Fix |
|---|---|---|
| A read returns `ErrFork` on a header of long-retired keys | The client went on, but callers are told that this error is permanent | It is `ErrUnverifiable` |
| One such header, with an inflated height, makes honest history of the current term fail (TS) | The first verified header won every contradiction | A header of a trusted term displaces one of an expired term. Never keeping expired headers is simpler, but accepts a forgery after the honest round was read |
| A node's proof of a fork at a handover stops no client (TS) | One branch skips the round of the handover, so its header is outside the term on the other | Two certificates of one committee at one height need only one round in its term |
| The fork file of a format 1 checkpoint cannot be read | A zero certificate has no JSON form | It is omitted |
| The latest round precedes one that `SubscribeAfter` delivered | The bound was the checkpoint, which does not advance without the handovers | The bound is the newest accepted round |
| A view never resumes on a gateway that restarted from a later checkpoint (TS) | It asked for its next round forever | After a pass over all endpoints with a `pruned` answer, it starts at the latest round |
| `GetPairs` rejects an honest gateway that started after a delisting | The gateway listed the pair without `last_listed_round` | It omits the pair |
| An endpoint makes a read of a time walk all history (TS only) | The start was checked within the first page, which can hold one round | Later pages are checked too |
