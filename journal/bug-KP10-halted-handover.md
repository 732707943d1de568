# KP10: a handover halts if the new quorum stops before its first round

- **State:** open. If a third of the new committee stops between approval and activation, the chain halts until it returns, and permanently if its keys are lost.
- **Found by:** a review of the documented limits (by a model)
- **Test:** `TestKnownHandoverToAStoppedQuorumHalts` (`internal/faulttest/sim`)

**Symptom.** In the simulator, half of the next committee crashes, and no round follows the handover in round 4 of 20.

**Cause.** A scheduled change cannot be replaced, and the old committee retires at the handover.

**Attempts.** None was made, and there was no time in the last round. The triage argues that no safe fix exists: the old committee cannot distinguish a stopped new quorum from one that is partitioned and certifying, and replacing a pending change would break `Header.Retires`.
