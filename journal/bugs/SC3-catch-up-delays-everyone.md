# SC3: a catch-up of a fifth of the members at 4,000 pairs delays every round

- **State:** fixed
- **Found by:** a run with 120 validators on separate machines (a model), on 0.3.0
- **Tests:** `TestMembersThatMissedLargeRoundsCountAgainBeforeFetchingThem` and `TestCodedRevealDelaysAReplyOnlyByItsOwnSize` (`internal/protocol/scenarios/sync`),
  `TestNewestTranscriptIsOmittedIfItExceedsItsShareOfThePeriod` (`internal/protocol/blocksync`), `TestBytesThatTheCodingSavesAreRefunded` (`internal/node`)

**Symptom.** 24 members restarted 35 rounds behind, at 1 s on 100 Mbit/s. They did not count for 16 rounds, and the p99 price age was 6.8 s.

**Causes.** The simulator shows the slow return once it gives reveals their coded size: the last member counted after 9 rounds, and the members fetched five copies of each round.
The others' rounds took up to 1.0 s there. The rest of the 6.8 s is not reproduced; that release sent its reveals uncoded.

1. A round of 4,000 pairs has 96 kB, so a response holds one round while a round is in progress. 35 rounds took 35 round trips to random peers. The jump began only at 128 rounds, whatever their size.
2. The scheduler charged a member's own reveal at its uncoded size. It then released nothing for 310 ms of each second, although the link was idle after 50 ms.
   Requests timed out in that time, and each further round then came from a third of the members at once, which is 4 MB.
3. Below 2 MiB, a transcript came with each round. At 120 members and 2,000 pairs that is 1.5 MB for each second of lag. A standby fetched it in every round (OP400).

**Fix.** The lag of a jump shrinks with the pairs, to 12 rounds at 4,000. The driver refunds the bytes that the coding has saved. A response omits a transcript that would take over 1/16 of a period.

The simulator had 120 members with Zipf weights in five regions, at 1 s and 100 Mbit/s, with 9 bits per pair in a coded reveal. 24 members restart. Each row is one seed.

| Pairs, lag | Change | Rounds until all count | Slowest round at the others, ms | Fetched, MB |
|---|---|--:|--:|--:|
| 4,000, 20 | None | 4 | 845 | 116 |
| | Jump and refund | 2 | 681 | 11 |
| 4,000, 10, which is no jump | None | 3 | 711 | 80 |
| | Refund | 2 | 678 | 41 |
| 2,000, 15, which is no jump | None | 5 | 918 | 449 |
| | Refund | 5 | 975 | 450 |
| | Refund, and no transcripts | 2 | 533 | 19 |

A healthy round takes 418 ms there. The first reveal on a new connection has no reference, which is the rest of the difference. The simulator's backfill sends no messages, so the second row omits the 46 MB that follow the jump.
In the lab, 3 of 15 validators restarted 35 rounds behind at 4,000 pairs, with the real backfill. No round took over 790 ms from then on, and every check passed.

**Progress and inclusion.** The jump and its proof are unchanged, and the simulator's random runs already use it from a lag of 2. A faulty member can refuse a jump or a transcript as before.
The refund is what the transport has really saved, and no peer controls it. So the own entries still wait for at most 5 ms of backlog and one transfer.

**Cost.** After a jump, the node answers `syncing` for the missed rounds until the backfill has them. From 600 pairs on, at 120 members and 1 s, a standby or a member that catches up has no transcripts of the rounds that it fetches.
That was already so from 2,185 pairs on, so the 27 Mbit/s that OP400 had calculated for 4,000 pairs were never sent; 2,000 pairs gave 14 Mbit/s.
