# Independent test of the core at c5555e60

A model ran the unchanged programs as separate processes, on 4 cores of a shared machine. Other load often took half of those cores, so the checks of timing are weak.
No run showed a fork, two values for a round, a wrong certified result, or a served round that was lost within the assumptions.

## Finds

All five came from reading the code. Each has a script whose control passes. The random runs showed none of them.

| ID | Promise | Bug | Periods |
|---|---|---|---|
| CO1103 | B4, P16 | A failover during a round leaves the standby behind the signer's log, and the chain halts | 1, 5 and 30 s |
| CO1104 | B4, P16, R1 | A cut-off standby takes the session, and the healthy node that the quorum needs never gets it back | 1 and 30 s |
| CO1100 | P16, R1 | After one member's fast clock is corrected, each restart of a needed member halts the chain for the whole horizon | 1 and 30 s |
| CO1101 | A2, A16, A17 | A gateway that started with a fast clock stays stale after the correction | 1 and 30 s |
| CO1102 | R1 | After one start with a clock two days ahead, a member with a signer cannot rejoin | 1 s |

## Recorded requests

These runs used the recorder and checker of the test of 0.3.0 (`record_history.py`). They had 69,078 requests, 847 rounds, 35 handovers, 21 restarts and 0 orphans.

| Seed | Period | Members | Duration | Faults |
|--:|--:|--:|--:|---|
| 11001 | 30 s | 5 | 900 s | The default mix: kills, pauses, partitions, and damaged disks of a minority |
| 11002 | 1 s | 5 | 120 s | The default mix |
| 11003 | 0.5 s | 4 | 120 s | Kills, snapshots and wipes, with frequent handovers |
| 11004 | 1 s | 4 | 200 s | Rollbacks of a quorum, lost logs, power losses, checkpoints and corruption |
| 11005 | 1 s | 4 | 200 s | Most of the default mix, and power losses |

The injected faults were: bounce 8, checkpoint 2, corrupt 2, gateway 9, isolate 3, kill 10, kill_all 6, kill_many 8, lose_logs 2, one_way 4, pause 14, power_loss 4, random_links 6, rollback 1, snapshot 9, split 5, terminate 4, truncate 3, wipe 5.

| Promise and check | Checks | Violations |
|---|--:|---|
| B1/P1 one value | 52,020 | 0 |
| B1/P1/R2 one header | 23,076 | 0 |
| B2/P2/P3/P4 aggregation | 4,531 | 0 |
| B2/P5 reveal opens commit | 3,321 | 0 |
| B3/A1 base gets its certificate | 135 | 0 |
| B3/A15 range | 2,510 | 0 |
| B3/P7 certificate | 23,076 | 0 |
| B3/P7 no regression | 27,458 | 0 |
| B3/P7 served round stays | 847 | 0 |
| B3/S3/A16 final history | 43 | 0 |
| B4 no_price | 165 | 0 |
| B4 priced | 170 | 0 |
| B4/P15 deadline | 626 | 0 |
| B4/P15/P16/R3 no lost round | 170 | 0 |
| B5/P9 last round is readable | 1,341 | 3: one validator was `syncing` 12 s after its start, while the host stalled. Not repeated |
| B5/P9 no round without a quorum | 37 | 0 |
| P5/B8/S6 seal | 845 | 0 |
| P8 hash chain | 847 | 0 |
| P8 header hash | 23,076 | 0 |
| P8/R2/S10 skipped | 153 | 0 |
| P10 timestamp | 4,168 | 0 |
| P12 no evidence | 292 | 0 |
| P13/B8 committee change | 845 | 0 |
| P14 inclusion | 624 | 10: on saturated cores (known: KP14); starvation is not excluded |
| P16/R1 recovery time | 56 | 0 |
| P16/R1/R5 rounds resume | 5 | 0 |
| P17 new member | 2 | 0 |
| R1/S4 no exit | 268 | 0 |
| R4/A4/A17 no fresh regression after a disk fault | 1,414 | 0 |
| R8 no fork alarm | 267 | 0 |
| R12 retired | 36 | 0 |
| S3 unavailable needs damage | 7 | 0 |
| S4 committee is served | 23,156 | 0 |
| S9 gateway backfill | 1,627 | 0 |
| S9/C16 some node has the transcript | 637 | 0 |
| S9/S2 served transcript stays | 819 | 0 |
| A1 Merkle path | 13,163 | 0 |
| A1 pair list | 424 | 0 |
| A1 results root | 7,026 | 0 |
| A1 unlisted pair | 1,947 | 0 |
| A1/A15 numbered round | 2,351 | 0 |
| A2 fresh round is not stale | 429 | 0 |
| A2 old round is stale | 34,004 | 0 |
| A3 error code | 13,261 | 0 |
| A3 min_round | 1,419 | 0 |
| A3 well-formed JSON | 57,222 | 0 |
| A4/S10 never listed or priced | 1,992 | 0 |
| A5 time | 2,162 | 0 |
| A5/A12 time hides no orphan | 1,371 | 0 |
| A6 last_priced | 2,119 | 0 |
| A6 last_priced_round | 165 | 0 |
| A7 average | 856 | 0 |
| A7 average never changes | 888 | 0 |
| A8/S10 candle | 9,136 | 0 |
| A9/S10 series | 2,051 | 0 |
| A10 stream | 8,418 | 0 |
| A10 stream resumes | 53 | 0 |
| A11 binary and compact | 1,815 | 0 |
| A12 answer is certified | 30,663 | 0 |
| A12 unknown | 446 | 0 |
| A13 history proof | 762 | 0 |
| A13/S8 handovers and restarts | 696 | 0 |
| A15 latest is no-cache | 24,169 | 0 |
| A16 follower deadline | 493 | 0 |
| C1/C11 no false alarm | 4,014 | 0 |
| C1/C2 certified value | 2,148 | 0 |
| C2/C15 stale or unpriced fails | 1,680 | 0 |
| C3 no regression | 1,680 | 0 |
| C4 subscription | 847 | 0 |
| C4 subscription resumes | 5 | 0 |
| C5 latest read succeeds | 120 | 0 |
| C6 history | 176 | 0 |
| C6 requested round | 293 | 0 |
| C6/C8 average | 157 | 0 |
| C7 candle | 399 | 0 |
| C8 rate | 846 | 0 |
| C12 truncation is real | 2,195 | 0 |
| C16 audit | 744 | 3: every endpoint was `syncing`, and an audit with `--url` now needs one. The checker predates that |
| E7 after_ms | 443 | 0 |

## Episodes with a bare quorum

Each episode injects up to six faults, often around a handover. It then repairs only a quorum, and later all nodes. The faults are kills, pauses, partitions, one-way losses, wipes, old snapshots of a minority, and killed or paused signers.
A recovery counts as late after one deadline, one period and 9 s, plus the clocks' spread. Every node then has 10 s more. There were 122 episodes, 3,651 rounds and 68 handovers.

| Seed | Period | Setting |
|--:|--:|---|
| 11101 | 1 s | 4 members, up to 2 replaced at once |
| 11102 | 1 s | Every member has a signer |
| 11103 | 0.25 s | Up to all members replaced, with `peer.gateways` |
| 11104 | 1 s | 5 members, 16,384 pairs of which 4 have quotes |
| 11105 | 1 s | Clocks up to 7 s off |
| 11106 | 5 s | 7 members, epochs of one round |
| 11107 | 1 s | Signers and standbys, without disk faults |
| 11108 | 30 s | Some signers and standbys, epochs of one round |
| 11109 | 0.25 s | 2,004 pairs and `max_clock_skew` 0. Ended early: the overloaded rounds were about 3 s old, and so always stale (known: CO316) |
| 11110 | 0.25 s | 1,004 pairs |

| Promise and check | Checks | Violations |
|---|--:|---|
| B1/P1 one value | 26,542 | 0 |
| B3/A10 order of a stream | 26,542 | 0 |
| B3/P7 a served round is readable on the bare quorum | 3,725 | 0 |
| B3/P7 a served round is readable on every node | 14,692 | 0 |
| B4/P16 the bare quorum resumes | 122 | 3: 24 s in 11104 on saturated cores; a standby lagged for 10 s in 11107 (first lead); one in 11109 |
| P16/A16 every node follows again | 122 | 2: both in 11109 |
| R1/R4 every member votes again | 122 | 0 |
| R1/S4 no exit | 5,903 | 0 |
| P12 no evidence | 1,072 | 0 |
| R8 no fork alarm | 1,072 | 0 |
| R2 no truncation | 1,072 | 0 |

## Not checked

- Faulty members or endpoints, and committees of over 7 members. So B6, B7, B8 at 120 members and P11 are untested, and P2, P4, P5, P12, P14 and A16 are checked only among honest nodes.
- P6, P18 to P22, R6, R7, R9 to R11, R13 to R16, S1, S5 to S7, S12, A14, A18, C9, C10, C13, C14, C17, C18, and the groups F, D and E except E7. No run reached compaction or a retention.

## Leads

1. Twice in seed 11107, a standby fetched no round for 6 to 10 s after a restart of the chain. By reading, `syncQueue.putJob` lets a non-member's backfill request replace its catch-up request. The client then waits `requestLifetime` (8 s) for that peer, and the search for a base's certificate asks every peer at once.
2. Once, in seed 11101, a peer logged `duplicate_key` without a duplicate. Probably the handshake of a killed process arrived after a partition. With over a third of the weight, that would report a leaked key.
3. After a joint failover of two of four members, with round trips of 300 ms and a period of 1 s, the next round took about 9 s. The cores were loaded.
4. By reading, a member that is wiped or jumps twice within an hour backfills at 32 KiB/s per peer after 8 MiB, because its requests count as repeats.
