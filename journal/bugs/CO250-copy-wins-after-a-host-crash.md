# CO250: a copy replaced its running original after other hosts had crashed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOriginalKeepsItsConnectionWhileItPingsACrashedProcess` (`internal/p2p`)

**How it showed.** `copy_wins_after_host_crash`: two of four members crashed without closing their connections, and restarted together with a moved member's old host. The copy voted and the original was suspended. With the copy's log deleted and the fourth member down, the chain halted.

**Cause.** A restarted member dialed the original first, as [CO102](CO102-copy-wins-while-peers-restart.md) requires, and pinged it for 2 s. The original did not read that connection until its own 2 s ping of the crashed process had timed out.

**Fix.** The timeout of that ping starts no earlier than 2 s after the connection was registered. No voting rule or format changes.
The tester's script failed in 1 of 1 runs before the fix. After it, it passed in 3 of 3, and its halting variant in 1 of 1.

**Cost.** A process whose predecessor went silent within 2 s of connecting is accepted up to 2 s later.

A tester (a model) then measured more: after repeated silent crashes, resuming took up to 12.8 s, and 4.5 s before this fix. That delay is random, and has no test.
