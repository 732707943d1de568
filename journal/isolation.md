# Isolation: no endpoint and no local convenience stops a read

**Problem.** A review of 0fe89c5 found no wrong price in the Go SDK, but many ways in which one endpoint, a history download or a
full disk stopped it beside an honest endpoint. Each finding came with a failing test, and those tests are kept. They fall into four kinds.

## Decoding

A 4 MiB list of zeros made a client allocate 9 GB, because `encoding/json` grows a slice by one struct for every two bytes.

| Option | Verdict |
|---|---|
| A decoder that stops at the first type error | `{},` is no type error, and is three bytes. Not built |
| A bounded list type for each field | Every nested and future list needs one, and a committee has its own decoder. Not built |
| Limits by field name in a scan | `encoding/json` matches names without case, so the scan would have to copy its folding. Not built |
| **Count all array elements in a scan, with one limit for each route** | Knows no types, and covers nested lists. Chosen: `schema.Decode` |

Binary responses had the same fault by arithmetic: 1,000 rounds of 16,384 results are 393 MB. A page now ends at 32 MiB, a stream reads
at most 8 MiB ahead, and 4,096 heartbeats in a row are malformed.

Wrong guess: that the element limit was enough. The lying endpoint took a process with 14 clients to 282 and 299 MB with inflated committees, whose
strict decoder copies the body three times. The hash authenticates a committee, so the client now decodes the plain document: 127 and 100 MB on those two seeds.

## One deadline per attempt

Each request had a timeout, so an endpoint could stretch a read by causing more of them: 25 for false fork claims, one per round of an average.

- A deadline alone would fail honest reads that need many requests, such as a walk over hundreds of handovers on a slow link.
- Extending the deadline on verified progress returns the fault: an endpoint sends one true handover every 4.9 s. Rejected on paper.
- Chosen: a fixed deadline. An endpoint that was answering when it passed goes to the end of the queue, with twice the time.

An attempt of an average covers 1,000 rounds or the rest of the window, in any number of pages. That also keeps the next endpoint from continuing
after a first round that no successor has proven. Failing every short page would have broken endpoints that page honestly. Small reads are now
hedged like the latest round, because a read of three steps could otherwise lose a timeout in each.

A view replayed any backlog, so an endpoint could keep it stale. A stricter lag monitor was the obvious fix. But a view has no use for a backlog:
it now always connects at the latest round, and leaves after a stale one. That deleted its special case for pruned endpoints.

## Checks and saves

The fork check of skipped rounds was a precondition of the latest price, and used a route that history downloads saturate. Running it wholly in the
background would return one price from another branch before the alarm. So it runs in the background, and the read waits up to 1 s for it. A
refusal is ignored, because a dishonest endpoint could pass the check anyway. Fork claims and the write of a handover follow the same rule.

A handover need not be on disk before a read returns: the older checkpoint stays valid for 14 days. The short wait only serves processes that exit without `Close`.

Found by reading afterwards: failed reads of history put every endpoint into its backoff, and the next read of the latest round waited for it
(708 ms instead of 170 in virtual time). That read now backs off only after its own failure.

None of this costs measurable time. Three alternating runs on two cores of a busy machine, `go test ./client -bench 'ViewReads|CatchUp'`:

| | 0fe89c5 | Now |
|---|--:|--:|
| View read, 400 pairs | 61, 62, 118 ns | 61, 59, 59 ns |
| Catch-up | 2,049, 2,015, 1,940 rounds/s | 2,051, 1,908, 1,908 rounds/s |

## Retired keys and the present

Retired keys could sign an old round number with a current timestamp. Storing each handover's timestamp would be exact, but needs a new checkpoint format
that released clients refuse, and has no value for the terms of existing files. The next term's first round already gives a time, so reads by time reject a
header that is later than that by more than the maximum price age. Reads by round number do not apply the bound, so a late honest timestamp cannot stop a catch-up.

## One transport

The gateway's copy of the transport lacked timeouts and pings, and stalled for 789 s on a dead HTTP/2 connection. With `internal/httpclient` it resumes after 20 s.

## The lying endpoint

`internal/faulttest/faultproxy` is a seeded reverse proxy. Each case runs in its own process, so that its peak memory is exact, and any SDK or release can be the runner.
Virtual time would be quicker, but hides a client that spends its time in pairings, and a gateway needs real sockets. Expected answers come from the generated chain.

The first generator drew every kind of lie independently for each route. On 0fe89c5, 52 of 500 seeds failed, but none through the list of certified headers: a client
leaves an endpoint at its first lie, and only 5 seeds reached an inflated list of handovers. Now each seed enables 1 to 5 of 12 behaviors, and a third of
the seeds start from a current checkpoint, so that a read of history is the first request.

With the runner built at 0fe89c5 and passed as `-go`, 84 of the first 1,000 seeds fail:

| Fault | First seed | Observed |
|---|--:|---|
| Unbounded decoding | 13 | Stopped at 513 MB |
| One round per page | 60 | No average in 15 s |
| A list of certified headers | 94 | A read took 43 s |
| An unproven first page | 129 | The average fails, and the honest endpoint is blamed |
| Slow fork claims | 713 | The view has no round in 15 s |
| Retired keys answer for a current time | 867 | Reported as stale |
| A slow backlog | 1,186 | The view has no fresh round in 15 s |

The last is the generator's weak spot: it needs two behaviors on one route. Seeds above 1,000 were selected for that combination, and two of three failed.

| Now | Seeds | Failures | Slowest read | Peak memory |
|---|--:|--:|--:|--:|
| Go SDK, 14 clients in one process | 2,000 | 0 | 5.4 s | 137 MB |
| Gateway | 400 | 0 | 3.0 s | 95 MB |
| TypeScript SDK, the same 14 reads | 60 | 0 | 8.0 s | 194 MB |

The limits are 10 s and 256 MB. One read has two right answers: only an endpoint's word says whether a stale last price exists.
