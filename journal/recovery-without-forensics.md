# Recovery without file forensics

**Problem.** A validator with an old log could vote twice, so the node tried to recognize old logs by inode numbers, birth times, a state file, generation markers,
a mirror of the watermark, and a declaration of moves. Each mechanism found one more way of copying files, and none could find a disk snapshot.
Their false positives halted host moves, late launches and upgrades (CO21, OP73, OP75, OP135, OP251). The way out, `override-lost-votes`, could fork the chain or halt it again.

With the protocol's fence, every log is treated as possibly old. This file has the decisions outside the protocol.

## What a log means now

Only the content counts. A log is lost if it is missing, fails a checksum, lacks a synced batch, or names another key. Every other log is replayed.

A log that 9cdf2d5 would have judged lost or copied by its files is therefore replayed too. Reading the old markers once, during the upgrade, was rejected:
it would keep all of the code, and its false positives, at the moment when every member restarts. Such a log is at worst rolled back, which the fence tolerates.
The old marker files are ignored.

This has a cost. Old logs on a quorum often used to halt the network, and now resume it and truncate the later rounds. One such log is easy to overlook:
that of `oracle init`, hidden under a volume that was mounted over `data/` and is later lost. The manual therefore deletes the log of every snapshot, which turns
a rollback into a loss. The network then waits for its operators.

## Where an acceptance lives

`accept-data-loss` must not outlive the loss that it accepts.

| Option | Result |
|---|---|
| A file that the next start consumes | The override's design. A backup repeated it (OP4), which only file forensics prevented |
| A record in the log | A snapshot repeats it, and it outlasts the start (OP6) |
| A flag of `oracle node` | It stays in the unit file, and accepts the next loss under the same committee |
| A request to the running node, kept in memory | Chosen. Nothing can copy it, and it needs no further start, which would fence the member again |

The node refuses a hash other than that of its current committee, and ignores an acceptance that it does not need. An operator who restarts the node before the network resumes must repeat the command.

The override also asked each `--url` for later rounds. `restore` fetches them instead, and an overlooked round is now an orphan and no fork.

## VM generations

A resumed memory snapshot should count as a start. The one interface for processes that I found is `vm_generation_counter` in the VMClock device, from a
[kernel patch](https://patchew.org/linux/20251127103159.19816-1-bchalios@amazon.es/20251127103159.19816-2-bchalios@amazon.es) of November 2025.
It needs the hypervisor's support, the shipped unit hides devices, and I had nothing to test it on. It is not built.
A forward clock step fences the process once NTP corrects the resumed clock. Until then, the rollback of both log and clock is outside the assumptions.

## When to restart the next validator

The manual said to restart while `oracle_quorum_margin_ratio` exceeds the own share. That metric counts votes, and a restarted member votes seconds before it prices every pair.

| Signal | Result |
|---|---|
| The margin, without fenced members | Kept for alerts. It still ignores prices |
| `oracle_pair_spare_weight_min_ratio` | It ignores whose weight is spare and how wide their bounds are, and is outdated for up to a period after a restart |
| A "warm" flag in each member's status | It needs a threshold, and 99% of 4,000 pairs still loses 40 |
| Recompute the newest round without this member and the unready ones | Chosen, as `oracle ok-to-stop`. It uses the rule that decides real rounds, and names the pairs |

A member that restarted after the newest round's sample has a complete report in that round, from its previous process. So a member is ready only if its connection is older than that sample.

Four validators with five streams each and 4,000 pairs were restarted in turn at a period of 1 s, on a shared machine. The first two rows differ only in the signal, and precede bounds and the fence.

| Signal | Runs | Rounds below 99% priced | Fewest priced pairs | Rounds between restarts |
|---|--:|---|---|---|
| Quorum margin | 1 | 13 of 17 | 752 | 1 |
| `ok-to-stop` | 3 | 1 of 47, 1 of 49, 0 of 49 | 2,382, 1,171, 3,998 | 9 to 15 |

I first attributed the remaining rounds to the machine's load, which was low. In the one that was inspected, four rounds after a restart, the report of another, healthy member was not counted,
as in [KP14](bug-KP14-healthy-members-uncounted.md). A committee of four has no spare weight while one member warms up, and no signal can predict a second fault.
