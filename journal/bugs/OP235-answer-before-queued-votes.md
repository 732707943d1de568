# OP235: an override drops a round that only a paused member's sockets hold

- **State:** assumption. After an accepted loss, a round stays in the chain only if a reachable validator, a gateway in `peer.gateways` or a restore supplies it. Otherwise it is `unknown`, and never gets another value.
- **Found by:** an independent tester (a model)
- **Test:** `TestAcceptedLossOfTheNewestRoundMakesItAnOrphan` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `member_returns_during_override`, at a period of 30 s and with a pause of over 2 minutes: the wait ended 0.1 s after the member's return, and the served round became `skipped`.
It showed twice before the fix of [OP230](OP230-member-returns-during-an-override.md), and in the one run after it.

**Cause.** The member answered from the seal height, which ends the wait. Whether it had lost the queued votes or read them later was not traced; the test discards them.
A version of it that delivered them during the new round halted at the seal height, probably as in what remains of [OP201](OP201-override-beside-an-overdue-round.md).

**Why it is open.** No fix was built. No disk holds the round, as in [KE16](KE16-override-drops-a-round.md). A longer wait would help only if the messages still arrive.
