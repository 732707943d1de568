# OP708: while a join waited for its nodes, every other change took its own epoch

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestJoinWhoseNodesAreAbsentStaysOutOfTheCombination` (`internal/proposals`)

**Symptom.** With an approved join whose committee had no running quorum, three approved tolerances took three handovers.

**Cause.** The only combination contained the join, and no report approves a committee without a running quorum.

**Fix.** A change joins the combination only if the current members and the connected new ones are a quorum of the result. Current members always count, so an outage does not change the combination. Each change is still listed alone after the same bounded delay, so different connections at different members can only cost that delay.

**Rejected.** A second combination without new keys: the header schedules the lowest hash, so it would displace a ready join half of the time.

**Cost.** None. New nodes that are connected, but still catch up when the other changes are due, still split that one handover.
