# The Go SDK on history proofs

## Problem

At 9cdf2d5 a past price needed every header since its round, and a fork check could be postponed into a file. Ten open bugs came from those two mechanisms.
A model-made review also forged 100 of 100 latest prices with retired keys, beside an honest endpoint that was never asked.

The SDK now has four layers: `chain/trust` (no I/O), `internal/apiclient` (one endpoint), `internal/failover` and `client`. One rule replaces the checks: an answer is proven against the checkpoint, or refused.

## Cost of a read

`TestCostOfAReadIsIndependentOfTheLengthOfHistory` stores 1,051,200 rounds of 30 s with 100 handovers and 120 members, the first half in format 1. Each read has a new client whose checkpoint is one round behind, and its answer is checked.
Only a few rounds of each term have valid certificates, because signing the others takes hours; the client checks none of those. The load average was about 80 on 32 cores.
Bytes include header fields. CPU is that of a second client with replayed responses, so it excludes the HTTP transport. `client.New` adds 1 to 2.5 ms.

| Read | Requests | Bytes | CPU median, max (ms) | An earlier run | Bytes with 400 pairs, 262,800 rounds |
|---|--:|--:|--:|--:|--:|
| By round, format 1 | 1 | 3,562 | 0.3, 0.4 | 0.3, 4.9 | 3,560 |
| By round, format 2 | 1 | 4,269 | 0.3, 3.7 | 0.3, 3.9 | 4,401 |
| By time, format 1 | 1 | 5,378 | 0.3, 2.0 | 0.3, 4.3 | 5,508 |
| By time, format 2 | 1 | 6,792 | 0.4, 3.3 | 0.4, 3.2 | 7,188 |
| Last price, current | 1 | 4,281 | 7.6, 8.4 | 7.0, 7.8 | 4,412 |
| Last price, lost in format 1 | 2 | 7,609 | 7.8, 8.5 | 5.7, 9.1 | 7,737 |
| Last price, lost in format 2 | 2 | 8,315 | 7.1, 8.0 | 6.0, 6.8 | 8,581 |
| Last price, delisted in format 2 | 3 | 11,348 | 8.3, 9.1 | 6.9, 9.4 | 11,479 |
| **Last price, delisted in format 1** | **53** | **2,818,824** | **86, 91** | 72, 98 | 2,975,392 |

The year has 128 pairs, because 400 would need 10 GB. The target was 3 requests, 16 KB and 20 ms. The last row misses it: no signed document says that a pair is absent from the later committees of version 1,
so the proof is those 50 committees. Only the `former_pairs` of the first version 2 committee could have held that. The figures also need `FILE.committee`; without it, the first read downloads one committee.

The new formats have a price elsewhere. Alternating with 9cdf2d5 on 2 threads, under the same load:

| | 9cdf2d5 | Now |
|---|---|---|
| `BenchmarkViewReads`, 400 pairs, million reads/s | 17.4, 15.0, 15.1 | 13.2, 11.4, 11.5 |
| `BenchmarkCatchUp`, rounds/s | 2,932, 2,716, 2,628 | 2,603, 2,345, 1,736 |

A price now computes its two bounds, and a round has larger results and a keccak tree. Neither cause was profiled.

## The total weight of a past price

| Option | Verdict |
|---|---|
| Download the round's committee | About 56 KB at 120 members (2.8 MB for 50), over three times the limit |
| A route for the committee's summary, which holds the weight | Small, but a committee of version 1 has no summary. Not built |
| Remove the field or change its type | The compiler would find each use, but programs must upgrade without a change to their source |
| 0 unless the committee is loaded, and a method that loads it | Built first, and wrong: an existing program's threshold on `CountedWeight` passed silently (CL311) |
| **Each ended term of the checkpoint keeps the weight** | Chosen. The committee is loaded for its handover anyway. A term that an earlier release has ended lacks the weight, so its first price in each process loads the committee |

TypeScript's prices have no total weight, so it had no such fault. It writes the key too, because the SDKs share checkpoint files.

## Retired keys

Before a stale checkpoint advances, the client asks all other endpoints for the handovers since it.

| Wait for them | Result |
|---|---|
| `HedgeDelay` | An honest endpoint with a 600 ms handshake loses, and an idle client has no open connection |
| 1% of the checkpoint's age, and then the poll for an overdue round | A first read beside a hung endpoint took 1.4 s, against the 500 ms of two isolation tests |
| **0.5% of its age; no second wait for an endpoint that has just timed out** | 500 ms in those tests. The 600 ms endpoint wins from an age of 120 s on |

An endpoint that misses the wait was first asked again with a backoff of up to 5 s, one request at a time. A read right after its outage then returned the forged round from the cache (CL131).
Now the requests overlap at one per second, and a read of history under a stale checkpoint asks too. That costs such a read `HedgeDelay` in a halt beside a hung endpoint.
This state was in memory only, so a short-lived process could save a forged checkpoint. [A review](review-history-proofs.md) added one field to the checkpoint for it.

## What the tests found

The rewrite compiled and read from a real network before it had any test. Porting the old tests, and five scenarios of the lying endpoint, found these:

- One endpoint could hide a base's own certificate from a list, an average or a subscription. One function now asks the others, and replaced three retries in single reads.
- An uncertified base in a JSON list was rejected, because it has no prices.
- A read of history never discovered a truncation or another branch: the endpoint's proof belongs to another tree, so it only failed. It now reads the latest round and tries again.
- In that search, a hung endpoint used up the attempt of the honest one (seed 31: 13.6 s against a limit of 10 s). Other endpoints now get half a timeout.
- `Close` canceled the comparison with another process's checkpoint, and the canceled write then replaced that file.
- In format 1, a refused request for the checkpoint's round stopped the latest price. The client now waits half a `HedgeDelay`, and only a contradiction refuses.

Runs of real processes showed that a handover which is an uncertified base has an unmarked leaf, so a proof of inclusion passed for its prices.
Requiring every handover's own certificate would cost each delisted pair's last price a committee. The checkpoint marks only such terms instead (`follows_base`).

Wrong guesses:

- `Results[i].Price++` forges nothing in format 2, whose encoding holds a firm price as its estimate. Four tests failed for that reason, and one lie of the proxy was silently harmless.
- A late handover seemed to need its own path to the alarm, because the forger can withhold its proofs. A mutation of that path survived: the honest latest round reaches the alarm through the same handover. The path is deleted.

## Size

| Non-test code | Lines | Bytes |
|---|--:|--:|
| `client` at 9cdf2d5 | 6,577 | 237,592 |
| The four layers after the fixes above | 6,937 | 260,430 |
| The four layers now | 6,560 | 249,921 |

That is barely smaller in lines, and larger in bytes. The deleted mechanisms were replaced by bounds, restarts, orphans, the cross-check, `Retry-After` and the rules of format 1, and nodes now share three of the layers.
Most of the last step removed duplicates: one type for recurring background tasks, one state per endpoint, and one transcript per request, four at a time. About 100 lines are only the imports of merged files.
Removing the search through a relisted pair's earlier listings was a mistake, and is reverted: the previous release, TypeScript and the node all return that price.
