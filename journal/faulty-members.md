# What faulty members cost on real machines

120 single-core VMs in five regions, 120 x 400, 39 faulty, `oracle-lab host`. The simulator had shown p99 2.2 s for all
behaviors together. It charges 10 µs per message, and so hid a feedback loop.

| Case | Rounds x period | Before: p50 / max, CPU, sent | After: p50 / max, CPU, sent |
|---|---|---|---|
| All behaviors | 25 and 20 x 3 s | 5,531 / 12,487 ms, 510 ms, 6.3 MB; **every deadline missed** | 1,704 / 2,904 ms, 234 ms, 2.9 MB; none missed |
| `equivocate` and `silent_leader` | 25 and 20 x 3 s | 1,909 / 2,553 ms, 414 ms, 0.64 MB | 1,531 / 1,867 ms, 179 ms, 0.53 MB |
| 1 Mbit/s links | 12 x 5 s | 1,346 / 2,243 ms, 228 ms | 1,686 / 2,081 ms, 231 ms |

"After" is 9266066 with the read limits of 83546d4. The changes were measured together on the VMs; the simulator
separated only CPU (148 to 52 ms for all behaviors). On slow links the median got worse and the maximum better, over too
few rounds to tell.

- **Offenders were readmitted at every retransmission.** A height that took over a second found all 39 again, at 80 to 100
  pairings, which made the next height take over a second. Now they return only when a quorum needs them.
- **The retransmission timer ignored progress,** so a slow height added 28,000 messages to itself.
- **Seal proposals carried all commits:** 1.5 MB per leader, which is 12 s on a 1 Mbit/s link. Now they carry a bitmap and
  the commits of known equivocators. The first equivocation costs one fetch.
- **Nullifications were a burst of their own.** They now ride with the next vote.
- **Leaders propose while the previous view is being nullified,** which saves a delay when all sets have been announced.
- **A flood of valid requests** drew 40 responses of 1 MB a second per member. First fix: an allowance per peer by size. It cut
  an honest catch-up from 8 peers to 120 rounds a second, because each dropped request costs a timeout, and still let 39
  members draw 10 MB/s during a round. Second fix, b973c11: one paced queue that yields to the round in progress.
- **1% packet loss** gave p50 624 ms and one split view in 25 rounds (1,030 ms). A lost tick made a member unawaited, and 70%
  of the nodes lose one tick per round. Members sealed in the last round are now awaited without their tick. The price:
  the first round of a silent crash or pause waits for the grace interval.

Not built: remembering failed leaders. Each of 39 would still cost a view once per 120 rounds, which is inside the p99.

## Longer runs, commit 4bbe950

| Case | Rounds x period | p50 / max | Missed | CPU, sent, RSS |
|---|---|---|--:|---|
| All behaviors | 80 x 3 s | 1,948 / 3,832 ms | 2 | 262 ms, 6.1 MB, 191 MB |
| 1 Mbit/s links | 30 x 5 s | 1,892 / 2,843 ms | 0 | 236 ms, 0.47 MB, 56 MB |

- The paced queue made floods worse than the allowance: between rounds the flooders drew all 32 MiB/s, and ticks queued behind
  that. f1882da bounds what a peer can draw twice. It was not measured on the VMs.
- On slow links both heights split in most rounds. Awaiting members without their tick probably added to that: slow members are
  now always awaited, and their commits arrive just as the grace interval ends.
- A run with 39 paused is void, because a 40th VM had failed. Its rounds that had a quorum took 0.9 to 1.4 s.

With a 1,500-byte MTU and 1% loss, f1882da ran 50 rounds at p50 607 ms and a maximum of 679 ms, with no split view.
