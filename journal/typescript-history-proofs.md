# History proofs in the TypeScript SDK

**Problem.** The SDK walked headers to prove old rounds, postponed fork checks that an endpoint refused, and let retired keys forge the latest
price of a client with a stale checkpoint. A model-made review reproduced that forgery: the honest endpoint was never asked.

## Rules

1. The checkpoint advances to a header, together with its terms, only after its certificate, its handovers, and the inclusion of the old checkpoint and of each handover are verified.
2. Before it advances from a stale checkpoint, or past an announced handover that did not happen, the client asks every other endpoint for the handovers.
3. An older header needs its leaf. The base of a restart also needs its own certificate, for which every endpoint is asked.
4. Only a committee of the checkpoint, or a successor, raises the fork alarm. Other contradictions are refusals.
5. A chain without the checkpoint is a truncation only if it calls the checkpoint's round unknown.

## Options

These were compared by argument and by the tests named in [the list of replaced tests](replaced-tests-typescript-sdk.md). Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What to ask the others | The handover of the answer's committee: retired keys can invent a successor | All handovers from the checkpoint's committee on |
| How long to wait | The hedge delay loses to an honest endpoint that takes 700 ms. A whole timeout lets a hung one cost each infrequent reader 5 s | 0.5% of the checkpoint's age as in Go, from the hedge delay to half a timeout. Silent endpoints are asked again |
| A truncation | Any higher incarnation: a later restart would hide a real fork | The proven first header from the checkpoint's round on |
| A subscription from an old round | One proof per event costs a round trip each. Ranges need a second delivery path | Two requests prove 256 leaves |
| Delistings | `/v1/pairs` of every endpoint, whose omissions are unverifiable | Former pairs, and all committees of version 1, loaded once per client |
| A last price in format 1 | The endpoint's hint, whose denial is unverifiable | Ranges, newest first. Their cost still grows with the unpriced time |
| A base that is a handover, whose leaf is not marked | The certificate of every handover: the last listed round of each delisted pair is one, so its last price would load a committee | `follows_base` in the next term, if the client has seen only a restart's certificate |
| A base that one endpoint calls uncertified | A retry in each public method. Averages and the search in format 1 had none | The verifier of pages asks all endpoints, which deleted three special cases |
| A pair that is listed again without a price | Only its current listing: it then looked as if it had never had a price, and the README's engine valued it at zero | Its earlier listings too, through the committees |
| The committee of a new process | Inside the checkpoint, which each save would grow by 56 KB | `exportCommittee()`, like the Go SDK's second file |
| Ranges that saturate the link | Pausing their bodies, which acts only after the socket buffers have filled | A slow latest read cancels them, and they are repeated one at a time |

## What remains

- Retired keys mislead a stale client while every honest endpoint is down, behind, or slower than that wait. The alarm follows once one answers, if the process still runs.
- Two successors of a stale checkpoint's committee raise the alarm, because nothing tells which is real. Any configured endpoint can now cause that with leaked keys; before, only one in use could.
- A real fork on which only retired keys sign is refused without an alarm.

## Mistakes

- The encoder of bounds recomputed a bound before it checked that the distance had a code. The bound `0` then looped forever, so one endpoint could have frozen the process. The seeded mutations of the vectors found it.
- A lagging endpoint's own tree was tried only after all others had failed, so a hung one stalled history for a timeout. That fallback is now part of each endpoint's attempt.
- The formats were written from `docs/reference/formats.md`, and matched every vector but one, whose expected lower bound was wrong.
- A past round refreshed a stale checkpoint from whichever endpoint answered first. A lagging one won that race, and the honest round was then refused, because its committee had retired. The mock nodes had not shown it; seed 2 of the lying endpoint did.
- The request for a base's certificate first waited a whole timeout for a hung endpoint. After the hedge of a range, that exceeded two timeouts in 1 of 150 further cases of the lying endpoint. Half of that wait was not enough, because a stale checkpoint adds a third one: 10.1 s. A range is now also hedged after half a timeout.
- A gap before an uncertified base was `skipped`, although a node calls it `unknown`.
- The README's engine used bounds of any age, against the liquidation rule.
- The first live upgrade found no bug in the SDK, and one in `oracle devnet`: it rewrote an old network's genesis file with a version 2 committee.

## Size

The target was an SDK that is smaller than at 9cdf2d5. It is in lines, and **misses in bytes** by 4.8%. Both versions have the same formatter settings.

| `src` | Lines at 9cdf2d5 | Now | Bytes at 9cdf2d5 | Now |
|---|--:|--:|--:|--:|
| Formats (`chain`) | 894 | 1,359 | 41,002 | 67,856 |
| Trust, transport, failover and API | 3,994 | 3,513 | 187,256 | 171,450 |
| Total | 4,888 | 4,872 | 228,258 | 239,306 |
| Minified, without dependencies | | | 75,838 | 79,133 |

The deleted walks and postponed checks outweigh the new proofs, truncations and the check for retired keys. They do not also outweigh a second format with bounds and restarts, beside the first.
The first version had 5,103 lines. One class for background tasks, one place that completes a base, and a reader that owns the shared parts brought it down.
Further candidates were estimated at 6.5 KB together, which would not close the gap, and were not built: one import module per layer, table-driven encoders, no separate route for one pair, and whole rounds for a subscription with an unlisted pair.

## Cost

`npm run test:costs -- -rounds 1051200 -handovers 100 -members 120 -pairs 128`, on a shared 32-core machine with a load average near 90.
Each cell has the highest requests and bytes, with header fields, and the median time of 20 new clients whose checkpoint is one round behind. Every answer is compared with the node's own.

| Read | With `committee` | Without |
|---|---|---|
| Price by round, format 1 | 1, 3.5 KB, 4 ms | 2, 60 KB, 14 ms |
| Price by round, format 2 | 1, 4.2 KB, 6 ms | 2, 61 KB, 11 ms |
| Price by time, format 1 | 1, 5.3 KB, 4 ms | 2, 62 KB, 11 ms |
| Price by time, format 2 | 1, 6.8 KB, 5 ms | 2, 63 KB, 13 ms |
| Last price, current | 1, 4.2 KB, 58 ms | 2, 61 KB, 75 ms |
| Last price, lost in format 1 | 2, 7.5 KB, 62 ms | 3, 64 KB, 70 ms |
| Last price, lost in format 2 | 2, 8.2 KB, 58 ms | 3, 65 KB, 54 ms |
| Last price, delisted in format 2 | 3, 11.2 KB, 48 ms | 5, 68 KB, 46 ms |
| Last price, delisted in format 1 | **53, 2.8 MB**, 295 ms | 55, 2.9 MB, 303 ms |

The target is 3 requests and 16 KB. A delisting in format 1 misses it, as in Go: no later committee records it, so its proof is every committee of version 1.
A last price also verifies the latest round's certificate, which is most of its time. The members' keys were already decoded in these samples.

At 9cdf2d5 the cost grew with the distance. On a devnet of 4 validators with 400 pairs, only 200 rounds back, a past price took 5 requests and 347 KB, and a last price 10 requests and 142 KB.
