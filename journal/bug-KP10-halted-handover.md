# KP10: a handover halts if the new quorum stops before its first round

- **State:** open. If a third of the new committee stops between approval and activation, the chain halts until it returns, and permanently if its keys are lost.
- **Found by:** a review of the documented limits (by a model)
- **Test:** `TestKnownHandoverToAStoppedQuorumHalts` (`internal/faulttest/sim`)

**Symptom.** In the simulator, half of the next committee crashes, and no round follows the handover in round 4 of 20.

**Cause.** A scheduled change cannot be replaced, and the old committee retires at the handover.

**Why it stays.** No change was attempted. After the handover round, no safe fix exists: the old committee cannot distinguish a stopped new quorum from one that is partitioned and certifying, so resuming would fork the chain.
Before it, the old committee could postpone the change. But every released client takes a round of the old committee after the activation for a fork (`Header.Retires`), and a crash one round later would halt the chain all the same.
