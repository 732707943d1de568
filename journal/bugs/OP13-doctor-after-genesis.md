# OP13: `doctor` passes a stopped node for two periods after the genesis time

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStoppedNodeFailsFromTheGenesisTimeOn` (`internal/cli/doctor`)

In `operator/doctor_passes_after_genesis_time`, one predicate stood for both "the network has launched" and "a round is due". A stopped node, a wait reason and a missing quorum now fail from the genesis time on. Only the lack of a first round is still excused for two periods.
