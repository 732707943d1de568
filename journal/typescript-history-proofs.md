# History proofs in the TypeScript SDK

**Problem.** The SDK walked headers to prove old rounds, postponed fork checks that an endpoint refused, and let retired keys forge the latest
price of a client with a stale checkpoint. A model-made review reproduced that forgery: the honest endpoint was never asked.

## Rules

1. The checkpoint advances to a header, together with its terms, only after its certificate, its handovers, and the inclusion of the old checkpoint and of each handover are verified.
2. Before it advances from a stale checkpoint, or past an announced handover that did not happen, the client asks every other endpoint for the handovers.
3. An older header needs its leaf. The base of a restart also needs its own certificate.
4. Only a committee of the checkpoint, or a successor, raises the fork alarm. Other contradictions are refusals.
5. A chain without the checkpoint is a truncation only if it calls the checkpoint's round unknown.

## Options

These were compared by argument and by the tests named in [the list of replaced tests](replaced-tests-typescript-sdk.md). Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What to ask the others | The handover of the answer's committee: retired keys can invent a successor | All handovers from the checkpoint's committee on |
| How long to wait | The hedge delay loses to an honest endpoint that takes 700 ms. A whole timeout lets a hung one cost each infrequent reader 5 s | 1% of the checkpoint's age, from the hedge delay to half a timeout. Silent endpoints are asked again |
| A truncation | Any higher incarnation: a later restart would hide a real fork | The proven first header from the checkpoint's round on |
| A subscription from an old round | One proof per event costs a round trip each. Ranges need a second delivery path | Two requests prove 256 leaves |
| Delistings | `/v1/pairs` of every endpoint, whose omissions are unverifiable | Former pairs, and all committees of version 1, loaded once per client |
| A last price in format 1 | The endpoint's hint, whose denial is unverifiable | Ranges, newest first. Their cost still grows with the unpriced time |
| Ranges that saturate the link | Pausing their bodies, which acts only after the socket buffers have filled | A slow latest read cancels them, and they are repeated one at a time |

## What remains

- Retired keys mislead a stale client while every honest endpoint is down, behind, or slower than that wait. The alarm follows once one answers, if the process still runs.
- Two successors of a stale checkpoint's committee raise the alarm, because nothing tells which is real. Any configured endpoint can now cause that with leaked keys; before, only one in use could.
- A real fork on which only retired keys sign is refused without an alarm.

## Mistakes

- The encoder of bounds recomputed a bound before it checked that the distance had a code. The bound `0` then looped forever, so one endpoint could have frozen the process. The seeded mutations of the vectors found it.
- A lagging endpoint's own tree was tried only after all others had failed, so a hung one stalled history for a timeout. That fallback is now part of each endpoint's attempt.
- The formats were written from `docs/formats.md`, and matched every vector but one, whose expected lower bound was wrong.

## Size

The first version had 5,103 lines, against 4,888 at 9cdf2d5. One class for background tasks, request objects, a function in place of the averager's class,
and two type aliases that shorten signatures brought it to 4,876. In bytes it grew from 228 KB to 238 KB: a second format, bounds and restarts outweigh the deleted walks.

## Cost

`npm run bench:costs` on a devnet of 4 validators with a period of 500 ms, on a shared machine. The rounds are 200 before a handover that delists the pair of the last price.
Each cell has the medians of 7 new clients that had read one latest price: requests, response bytes and time.

| Read | Pairs | 9cdf2d5 | Now |
|---|--:|---|---|
| Past price | 400 | 5, 347 KB, 119 ms | Not measured |
| Past price | 4,000 | 5, 387 KB, 158 ms | Not measured |
| Last price | 400 | 10, 142 KB, 243 ms | Not measured |
| Last price | 4,000 | 10, 143 KB, 242 ms | Not measured |
| Past round | 400 | 5, 390 KB, 123 ms | Not measured |
| Past round | 4,000 | 5, 832 KB, 222 ms | Not measured |
| Latest round | 400 | 1, 45 KB, 48 ms | Not measured |
| Latest round | 4,000 | 1, 447 KB, 104 ms | Not measured |

Against mock nodes, the tests assert 1 request for a past price of either format, 2 for an unpriced pair's last price, and 3 for a delisted pair's.
