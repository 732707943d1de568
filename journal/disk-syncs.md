# Disk syncs on the path of a price

**Problem.** A stress test found that 10 ms per sync added 87 ms to the price age. It delayed only `fsync` and `fdatasync`, and so missed the log's watermark, which is written with `O_DSYNC`.
With that, a healthy round waited for 11 syncs in a row, and for up to 7 more at an aggregator, which wrote before it forwarded a certificate.

| Write | Syncs | Before | Now |
|---|--:|---|---|
| Reservation | 2 | | At the pulse, before the sample |
| Commit | 2 | On the path | In the background, after it is sent |
| The seal's `notarize` and `finalize` | 2 each | On the path | With the next write |
| The price vote | 2 | On the path | **On the path** |
| Transcript | 2 | On the path | In the background, from the price vote on |
| Round | 1 | On the path | **On the path** |
| Reset of the log | 2 | Before an aggregator's certificate | After the messages |

**Decision.** A synced [reservation](../docs/internals/protocol.md#reservation) replaces the syncs of the seal height. A restarted process is fenced there anyway, so it never needed those votes.
It only needed to know, without a clock, that it may have cast some.

## Results

`journal/scripts/build-with-slow-disk.sh` builds the lab with a delay in every sync. Each run has 10 validators, 400 pairs and 25 rounds at 1 s. Cells are the p50 of three runs, in ms.
Old and new ran side by side, on a machine with a load of 60 on 32 cores. That noise is about 15 ms on the LAN, and hides the p99.

| Topology | Build | No delay | 10 ms per sync | Added, by the means |
|---|---|---|---|--:|
| Five regions | Before | 500, 508, 498 | 631, 610, 608 | 114 |
| | Now | 493, 497, 487 | 529, 514, 515 | **27** |
| LAN | Before | 101, 93, 94 | 266, 258, 277 | 171 |
| | Now | 93, 94, 82 | 111, 91, 118 | **17** |

The target was 40 ms. Three syncs predict 30 ms, so the LAN's figure is too good: sleeping validators leave their cores to the others.
The parts were not timed alone. By the count of syncs, the reservation saves 60 ms, the transcript 20, and sending first up to 70 where an aggregator is on the path.

A price height that needs further views still syncs each vote. Only `finalize` and a complete `notarize` are ballots, so the others could be deferred too. That was not built.

## Options that lost

| Option | Why not |
|---|---|
| Rely on the fence alone, and sync no seal vote | The fence assumes that no clock starts behind an earlier one, and counts a forgetful member as faulty beside faulty ones. Every power loss would have needed those assumptions, which today only old disks do |
| Write the watermark after the messages | A damaged last batch would look torn again (KE17). It leaves 5 syncs |
| Write the watermark and the batch in parallel | A power loss between them looks like damage. On all nodes at once, that needs an operator |
| Let the synced commit be the reservation | 5 syncs |
| Reserve at the own tick | A fast clock would fence its member in rounds that nobody else has ticked |
| Reserve the pulse's round | After a clock step of a year, the log would fence its member for a year. The slot's lowest round is never more than a window ahead |
| Write the seal's records without a sync, in place | Built first. It survives a kill, but not a power loss, and `TestRestartedMemberRevealsTheReportThatItCommittedTo` failed. It also overwrote a batch, which the log otherwise never does |
| Reset the log only with the next reservation | A member would no longer notice that it has lost its newest rounds |
| Serve a round before its own sync | Invariant 6 would then rest on a restart |

## What I had wrong

- Messages that go first can depend on the step's round. The simulator found a member that had lost rounds, fetched them, and repeated a logged vote before they were stored again.
  Such a step, and one that signs while it publishes, now writes first.
- A model-made review found that the early transcript of a block that loses would later be reported as damage. It is now removed. After a crash in between, that warning remains.

Three tests of package `signing` let a restarted process sign again in the same seal height, under a fence that answers had lowered. They now expect the refusal, and keep their checks of the restored state.
The simulator drops unsynced records at each stop, and requires a synced reservation for each signature at a seal height.

Of 4,500 fresh seeds, one failed: 45202697 signs two commits after a wiped disk and a clock that starts 46 s behind. That is outside the fence's assumption, and no log is involved.
The generator excludes that combination only for rollbacks. The previous commit passes the seed, with the same wipe and the same clock.
