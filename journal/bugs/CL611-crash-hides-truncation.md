# CL611: a crash of a Go client hid a truncation

- **State:** fixed
- **Found by:** an independent tester (a model), on the released programs. KN14, that the latest round went back after a crash, has the same cause
- **Test:** `TestCheckpointIsSavedBeforeItsRoundIsReturned`, `TestRandomCrashesAndTruncationsHideNoDroppedRound` (`client`)

**Symptom.** A subscriber was killed, and a restart dropped its last rounds. The next process reported nothing.

**Cause.** The checkpoint file was up to a minute old, so the next process did not know those rounds.

**Fix.** The client writes the file before it returns a newer round. The TypeScript README's engine now does so too. See [the state of truncations](../truncation-state.md).

**Cost.** One durable write per round, on the path of the first read of that round. A read waits at most 250 ms for it, and not at all after a slow or failed write.
`BenchmarkFirstReadOfARound` (120 members, 400 pairs) took 14.4, 20.6 and 16.1 ms with a file, against 4.4, 4.0 and 4.6 ms without. It ran on four cores of a shared machine with a load average of 60.
