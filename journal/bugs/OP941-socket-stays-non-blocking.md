# OP941: a node makes a socket non-blocking that it shares with its parent

- **State:** fixed
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md)
- **Test:** `TestSocketOfTheParentProcessStaysBlockingAndGetsThePanic` (`internal/support/logqueue`)

**Symptom.** A gateway had a socket as its standard error, and exited normally. The parent's next command wrote 20 MB to that socket, and failed with "Resource temporarily unavailable".
With a file, a pipe or a terminal, [the same command passed](../scripts/review-serving-large-rounds/socket_stays_nonblocking.py). A wrapper script under systemd shares such a socket. A node that is its unit's only process affects nobody.

**Cause.** The fix of [KN22](KN22-untested-overload-and-blocked-panic.md) sets `O_NONBLOCK` on a socket, which cannot be opened again. All processes that have inherited the socket share that flag.

**Fix.** If the parent process has the socket open, or its descriptors cannot be listed, descriptor 2 becomes a private non-blocking pipe, and a `cat` process copies that to the socket. The log still writes to the socket itself.
A goroutine could not do the copying, because a panic stops all of them.

**Cost.** Such a node has one child process, which ends with it. Without `cat`, or if only a process other than the parent shares the socket, the flag is still set.

**Rejected.** `SO_SNDTIMEO` is shared too, and a panic would wait for it in each of its hundreds of writes. A blocking socket brings KN22 back for the system's journal, which is worse. Clearing the flag at the exit would help neither after a crash nor while the node runs.
