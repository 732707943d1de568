# A log that cannot stop a node

**Problem.** The protocol loop wrote its log lines to standard error itself. A model-made test filled that pipe, as a supervisor that stops reading does.
The validator stopped voting at its next line, and ignored SIGTERM, because its shutdown logs too.

Reading the code showed three more paths of this kind:

- A Go program that writes to a standard error without a reader is terminated by SIGPIPE.
- The metrics server logged through `slog.Default`, which bypassed the node's logger.
- `main` printed the final error directly, so a node that had failed could hang instead of exiting, and would never be restarted.

| Option | Result |
|---|---|
| Make the descriptor non-blocking | Not built. The flag is shared with every process that has inherited the pipe, and has no effect on a file whose disk hangs |
| A handler that queues `slog` records | Not built. It would format values after the caller has changed them, and does not cover the final error |
| A bounded queue of formatted lines, with one writer | Chosen |

**Design.** `logqueue.Writer` holds 4 MiB or 16,384 lines. It drops the newest lines, so the first sign of a failure survives, and logs their number once it can.
It becomes the standard error of the whole command, and the exit waits at most 1 s for it. Other commands keep a synchronous standard error and the default SIGPIPE, as shell pipelines expect.

**Cost.** Lines that are still queued are lost at a SIGKILL or a panic. The runtime prints a panic itself, which [KN22](bugs/KN22-untested-overload-and-blocked-panic.md) covers.

**Tests.** `TestValidatorVotesAndExitsWhileItsLogCannotBeWritten` (`test`) covers a full pipe, a pipe without a reader, and a full disk.
In the original case, the validator now counts in 10 of 10 rounds, and exits after SIGTERM.
