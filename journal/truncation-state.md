# The state of truncations in a client

## Problem

Four bugs had one cause: the client kept one merged range, a number in memory for its acknowledgement, and a file that was up to a minute old.
A crash hid a truncation ([CL611](bugs/CL611-crash-hides-truncation.md)), a second process shrank it or reverted its acknowledgement ([CL608](bugs/CL608-shared-file-loses-dropped-rounds.md)),
and the merged range dropped valid rounds ([CL612](bugs/CL612-subscription-omits-rounds-between-truncations.md)).

## The rule

Acknowledgements are a set of ranges that only grows. The truncation is the smallest range that holds every known one which no acknowledgement covers. Memory and the file use the same function, so the order of writers does not matter.

| Option for acknowledgements | Why not |
|---|---|
| The number of the last acknowledged restart | It also hides another process's earlier truncation, and further rounds of the same restart |
| That number and `lost_round` | It still hides the earlier truncation |
| A new key in the checkpoint | Programs of 0.3.0 and TypeScript refuse unknown keys, and may share the file |
| A set of ranges in `FILE.state` | Chosen. It is written first, and its loss only repeats a report |

A shared acknowledgement has a danger of its own: a process that acknowledges at once could hide a truncation from a subscriber in another. So a client reports its own dropped rounds once in any case.

## Knowing the returned rounds after a crash

| Option | Why not |
|---|---|
| Report each restart after an unclean exit | Most restarts drop nothing, so it raises false alarms that stop subscriptions |
| A file for each process without `fsync` | It costs no latency, but needs a cleanup, a merge of many files, and still loses rounds in a power loss |
| Write the checkpoint before the read returns | Chosen. It is the existing write, once per round |

These options were compared by cases, and only the chosen ones were built. The wait is bounded, because a failed write must stop no price.
