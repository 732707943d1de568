# SE25: one start during read errors discarded an intact log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnreadableLogIsReplacedOnlyWhenTheMemberSigns` (`internal/node`)

**How it showed.** `operator/transient_eio_discards_vote_log`: two of four members had lost their votes, and the chain halted.

**Cause.** The first step replaced the unreadable log.

**Fix.** It is replaced only when the member signs again, or [enters a restart](../recovery-without-forensics.md#an-unreadable-log). Until then it is still current, so a restart on a working disk finds it intact.
Failing the start instead would have made SE10 true of every file of the log.

**Cost.** The node reads the log again only at a restart.
