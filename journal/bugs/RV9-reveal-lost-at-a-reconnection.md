# RV9, KN30: a reveal that a closed connection lost was not sent again

- **State:** fixed
- **Found by:** CI, in which `TestReportsSurviveReconnectionsAndPairChanges` (`internal/p2p`) timed out. A review (a model) traced it to simultaneous dials, which lost a message in 2 of 300 reconnections
- **Test:** `TestEntryIsSentAgainOnEachNewConnection` (`internal/protocol/replica`)

**Cause of the failing test.** After a close, both sides redial. The second connection replaces the first, and discards its queue. The transport promises delivery within one connection only, so the test asked for more than that.
Its sender now never dials. All its assertions, sizes and timeouts are unchanged.

**Can a validator lose an entry that way?** I expected not, because each new connection causes a state request, whose answer repeats the member's entry. The new test loses a commit or a reveal on one and on two connections in a row.
Commits were repeated within 70 ms. **A reveal was repeated only after 1.07 s,** by the retransmission timer. A reveal is sent as soon as the commits are closed, which is before its price height is entered,
and the answer for the seal height did not have it. A member that the quorum does not need could go uncounted.

| Option | Result |
|---|---|
| Describe the later heights also with a window of 1 | My first guess. No change: the price height did not exist yet |
| Add the reveal to every answer for a seal height | Not built. A stalled seal would make each member send its reveal to all others at each retransmission |
| Let only one side dial, or refuse the second connection | Not built. It removes one cause of a lost queue, and any other close still loses the reveal |
| Send each awaited reveal on each new connection (chosen) | Within 70 ms. It shares the rate limit of state answers |

**Cost.** One duplicate reveal for each open slot at a reconnection.
