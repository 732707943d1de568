# Independent tests at 175b229f

Three models that wrote none of the code tested the unchanged programs as separate processes, for about 45 minutes each. Later runs used some of the fixes.
The host lost 20% to 54% of its processor time, so their checks of timing are weak. [A fourth](final-recorded-check.md) recorded 120 validators on separate machines.

## The core

Ten runs had 7 to 16 members, up to 4 of them Byzantine, at periods of 0.1 to 30 s. Their 139 episodes covered 7,159 rounds and 89 handovers, and 37 faults were aimed into restarts.
The faults were kills, pauses, partitions, failed signers, and wiped, old, corrupt or full disks.

| Check | Count | Violations |
|---|--:|---|
| One value and order, on the streams of honest nodes | 73,914 | 0 |
| A served round stays readable and equal | 28,602 | 0 |
| No honest node exits, except on a full disk | 11,762 | 0 |
| No fork alarm and no orphan | 1,625 | 0 |
| The bare quorum resumes, within a lenient limit. The slowest took 17 s at a period of 1 s | 139 | 0 |
| Every honest node follows again | 141 | 1: CO1271 |
| Evidence names only Byzantine members | Seven runs | 0. The checker was faulty in the other three |

It also found CO1270. It did not check certificates, medians, inclusion, deadlines, floods, power losses, or rollbacks of a third.

## Clients and connectors

| Part | Work | Result |
|---|---|---|
| Relayer and contracts | 101 handovers, crashes, truncations and reorganizations, with 4,437 reads of an adapter | It always recovered. Faulty EVM nodes showed EV1280, EV1281 and EV1282 |
| HTTP, commands and SDKs | 8,301 queries, of which 357 used TypeScript, and 8 subscriptions, across 45 handovers and 13 truncations | No mismatch and no silent omission |
| Sources | 70 faults of vendors beside price jumps, and 41,064 certified results | No bound missed the true price by over 50 bps |

It did not test `round_retention`, archives, periods above 1 s, forks, `provePriceAfter` or conversion rates.

## The operator's tools

About 12,800 checks covered backups, interrupted restores, archives, audits, moves, key rotations, signers, standbys, damaged files, full disks and the loss of all homes. They found OP1291, OP1292, and OP1192 again.
Four upgrades of a loaded network from 0.3.0 had no violation in 1.7 million checks, of which 95% compare one price.

It did not test the TypeScript SDK of 0.3.0, delegated listings, `round_retention`, the fork procedure or the Debian package.

## Leads that nobody has followed

- After one handover beside two silent leaders, rounds were up to 19 s late for 45 s. The cores were saturated, and a steady run stayed within 4.2 s.
- One paused Byzantine process ended without a log line.
- One run flagged reads of an adapter around a double truncation. A better recorder flagged none in 11 repeats, but the first data is gone.
- By reading, the relayer never leaves a node that refuses only `eth_getLogs`.
- By reading, one `pruned` answer voids the stored prices at a restart if the complete endpoint is briefly down.
- A TypeScript history failed with an error across a lagging gateway and one from a checkpoint. By reading, Go joins them.
- Just after a signer's end, `doctor` once called a running node stopped.
- The audit of a dropped round names the newest restart, and not the one that dropped it.
- By reading, a standby that gets the first session after `signer init` gives the signer empty decisions. The manual's order avoids that.
