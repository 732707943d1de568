# OP941: a node makes a socket non-blocking that it shares with its parent

- **State:** open
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md)
- **Test:** expected failure: `TestKnownSocketOfTheParentProcessStaysNonBlocking` (`internal/support/logqueue`)

**Symptom.** A gateway had a socket as its standard error, and exited normally. The parent's next command wrote 20 MB to that socket, and failed with "Resource temporarily unavailable".
With a file, a pipe or a terminal, [the same command passed](../scripts/review-serving-large-rounds/socket_stays_nonblocking.py). A wrapper script under systemd shares such a socket. A node that is its unit's only process affects nobody.

**Cause.** The fix of [KN22](KN22-untested-overload-and-blocked-panic.md) sets `O_NONBLOCK` on a socket, which cannot be opened again. All processes that have inherited the socket share that flag.

**Options, none of them built.** A blocking socket brings KN22 back for the system's journal, which is worse. Clearing the flag at the exit would help neither after a crash nor while the node runs.
