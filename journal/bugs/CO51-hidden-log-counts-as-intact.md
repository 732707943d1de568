# CO51: a log that a volume had hidden counted as intact

- **State:** fixed
- **Found by:** an independent tester (a model). Its report and script were lost, so the cases below are inferred from the tests of an unfinished fix, and may differ from its case.
- **Test:** `TestLogThatAVolumeHasHiddenIsLost`, `TestUnusedLegacyLogIsIntactOnlyBeforeRound1`, `TestMirrorOfAnEarlierKeyLosesNoInitialLog` (`internal/home`), `TestStartWithoutTheDataVolumeOutdatesItsLogOnlyBySigning` (`internal/node`)

**How it showed.** Four validators run on volumes that hide `data/`, the volumes are lost, and the hidden logs reappear. On real processes, with a rename in place of the mount,
the gateway raised the fork alarm in both cases, and in neither control or with the fix:

1. A start before the mount failed on a busy port, after it had opened the log.
2. `oracle init` of 4f00945 wrote the log, and the validators were upgraded after the loss.

**Cause.** The fix of [OP30](OP30-hidden-initial-log.md) rejects only a log with exactly the record of `init`. The first log has two records, and the second has none.

**Fix.** After each logged vote or commit, the node writes the log's ID and end to a mirror in the home, `admin/started-KEY/wal`. Another log, or an earlier end, is lost.
A log that replaces a lost one is accepted beside it until one of them signs, so a start without the volume does not discard the log on it.
A log without records is intact only before round 1 is due.

**What failed in review.**

| First version | Defect |
|---|---|
| One mirror per home | It rejected the initial log of a new key |
| The documented backup held the mirror | A restore could reject a current log that had replaced a lost one |
| A log without records was intact if its ctime and the key's preceded round 1 | That is true in case 2, because 4f00945 writes no start marker |

**Cost.** One unsynced write per signed batch: 1.5 to 1.7 µs, beside 0.5 ms for the batch on the same disk. Homes that an earlier release has initialized, and that first start
after round 1 was due, count as lost, as in [CO21](CO21-late-launch-from-copied-homes.md).
