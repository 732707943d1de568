# Independent tests of the clients and the operator's tools at c5555e60

Two models ran the unchanged programs for about 50 minutes each, on 2 or 3 cores of a shared machine. Other load inflated all timings, and ended several random runs early.
Neither saw a wrong price, a round with two values, or a loss other than by a deliberate rollback. [The core's test](test-of-the-core-at-c5555e60.md) has the recorded requests.

## Finds

[The list of bugs](bugs.md) has the state of each.

| ID | Bug |
|---|---|
| CL1120, CL1121 | A view never passed many handovers on a distant link, in Go and in TypeScript |
| CL1122 | Below a period of 1 s, the example engine never recovered from a skipped round |
| CL1123 | TypeScript reads threw a raw `AbortError` on starved cores |
| OP1140 | A restored backup approved a revoked listing |
| OP1141, OP1142 | Many delegated listings blocked each other |

## What held

| Part | Check |
|---|---|
| Both SDKs | About 6,000 queries in five random runs, at periods of 100 to 500 ms, with 6 or 5,000 pairs. The faults were kills, pauses, three truncations, pair changes and gateway restarts. The checker excluded queries that overlapped a truncation |
| Subscriptions | All 20 were ordered, without a gap or a wrong price |
| Contracts and relayer | In 13 sequences of truncations, restarts, handovers and outages, the verifier stayed active, and the adapter recovered within 9 s |
| Upgrade from b6434fc0 | Five switches between two rounds lost none, also with a member down, a member left behind, a pending change and a handover. A first attempt missed rounds while syncs took 636 ms. About seven more kept every served round under readers |
| Mixed releases | Old and new gateways and `watch` agreed through eight crashes of all validators |
| Random steps of an operator | About 130 backups, restores, wipes, damaged files and key rotations, with retention and compaction on 9,000 rounds |
| Disasters | About 8 losses of a third or more of the disks, and about 13 truncations, recovered |
| Full disk | A validator and a gateway exited cleanly, and started again with a lower retention, once |

The source adapters were only read. The dashboard, live alerts, large committees and the SDKs beside archives were not tested. The operator's runs kept their data in memory.

## Leads

- A series read of an unlisted pair once failed at both gateways with "does not have the pending committee yet".
- By reading, a Go stream bounds its buffer by compact bytes, so its decoded rounds can take hundreds of MB at 16,384 pairs. That was a misreading: the bound of 8 MiB counts 24 bytes for each decoded result, which takes 40.
- Four averages over old rounds timed out at one starved validator.
- The new `committee approve` and `committee status` exit with "404 page not found" beside a running node of 0.3.0, although the approval takes effect.
- By reading, `doctor` does not check a damaged `admin/proposals.json`, which prevents a start.
