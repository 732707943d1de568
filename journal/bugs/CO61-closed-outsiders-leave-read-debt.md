# CO61: closed outsiders left an unbounded debt in the shared read limiter

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNewNonMemberAddsNothingToADebtOfTheSharedReadRate` (`internal/p2p`)

**How it showed.** For 25 s, outsiders each sent one frame of 128 KiB and reconnected. A node that joined after they had left stayed `syncing` for about 30 s.

**Cause.** A frame is charged after it is read, and the connection then waits. A new connection read its first frame without waiting, so each reconnection added to the debt of all outsiders.

**Fix.** An outsider's first read waits for the present debt. That debt is then at most one frame for each of the 256 slots, by calculation 2.1 s.
Canceling the reservation on a close was rejected: the limiter returns no tokens that later reservations depend on.

**Wrong guess.** The first test timed the first message, and passed without the fix, because an earlier frame had already caused the wait.

**Check.** In the tester's script the node now leaves `syncing` after 0.5 s, as in the control.

**Cost.** During a flood, a new outsider's first frame waits as long as its later ones.
