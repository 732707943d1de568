# KN22: a panic can block on a full standard error, and some overloads are untested

- **State:** partly fixed. It remains for a pipe that the process may not open again, and for a file on a hung disk. Three overloads are untested.
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** `TestPanicEndsTheProcessWhileNothingReadsItsStandardError`, `TestLogStillWaitsForASlowReaderOfTheStandardError` (`internal/support/logqueue`)

**Symptom.** The runtime prints a panic itself, so [that output could block](../logging.md), and the process then did not exit to be restarted.

**Fix.** The log's writer takes a duplicate of the standard error, and descriptor 2 becomes non-blocking. A pipe or terminal is opened again through `/proc`, so that no other process sees the flag.
A socket cannot be opened again, and gets the flag itself.

**Rejected.** `debug.SetCrashOutput` adds a file, but still writes to descriptor 2 first. A file as descriptor 2 would hide panics from the system's journal.
A timer that kills the process would also kill a paused one.

**Cost.** A dump of all goroutines that exceeds the pipe's buffer is cut where its reader lags.

**What remains.** Without `/proc`, or with a pipe that belongs to another user, the output still blocks. So does a file on a hung disk.
[A flood of urgent requests, TypeScript's soft memory bound, and its block of 0.3 s at 16,384 pairs](KE20-resource-exhaustion-and-hidden-rounds.md) have no test.
