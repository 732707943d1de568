# OP801: a restarted validator reports `active` while it marks fresh values as stale

- **State:** fixed
- **Found by:** `oracle-check` with [power losses on 120 machines](../limits-on-machines.md#power-losses), run by a model
- **Test:** `TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt` (`internal/protocol/replica`)

**Symptom.** After a power loss on every node, `/v1/status` said `active` within a second of the start. The latest value, 13 s old and so within the limit of 17 s, was marked stale until the restart had been decided, 5 s after the start.
The row `freshness` allows that only while a node reports `syncing`.

**Cause.** `Replica.findState` says `syncing` only until the stored rounds are complete. `Replica.isRecovered`, which decides `stale`, also waits for the discovery and for the open price height, whose round the node may have served.
The flag is therefore right and cautious, and the state is early. No price is wrong.

**Fix.** The state is `syncing` until the node has recovered, as a gateway's is. A starting gateway already took every other state of an upstream for a recovered one.

**Cost.** After a start, `active` comes up to 3 s later if a member is absent. After a power loss within a round, it comes with the next certified round. `wait_reason` explains a halt in that time as before.
