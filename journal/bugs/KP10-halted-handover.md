# KP10: a handover halts if the new quorum stops before its first round

- **State:** assumption. The handover round drops a change whose quorum is not following. If a third of the new committee stops after that approval, or silently within a period and 5 s before it, the chain halts until it returns.
- **Found by:** a review of the documented limits (by a model)
- **Test:** `TestChangeToAStoppedQuorumIsDropped` (`internal/protocol/scenarios/sync`), `TestWeightsOfARoundAreThoseOfItsOwnCommittee` (`internal/protocol/replica`)

The notes below predate [the fence and restarts](../restarts.md).

**Symptom.** In the simulator, half of the next committee crashes, and no round follows the handover in round 4 of 20.

**Cause.** A scheduled change cannot be replaced, and the old committee retires at the handover.

**Why it stays.** After the handover round, no safe fix exists: the old committee cannot distinguish a stopped new quorum from one that is partitioned and certifying, so resuming would fork the chain.
Before it, the old committee could postpone the change. But every released client takes a round of the old committee after the activation for a fork (`Header.Retires`), and a crash one round later would halt the chain all the same.

**Argument.** The running new members cannot release the handover either. To exclude every quorum of the new committee, honest members of a third of its weight must promise not to vote.
Up to a third of the weight among those who promise may be faulty, so that takes about a quorum's promises, which is what is missing. In the test, nodes 0 to 2 are an old quorum and nodes 3 to 5 a new one,
and the first three see the same messages whether the others have crashed or are certifying behind a partition.

**Attempt.** Members withheld their approvals until the last two rounds that can schedule the change, which needs no new format. With epochs of 20 rounds, the chain survived a crash of half the new committee in round 5 or 15,
but halted after one in round 18 or 19, and the expected failure still showed. It also removes what operators and readers rely on: `committee status` counts approvals from the reports, so it would show none for most of an epoch,
and pending listings and delistings would be announced for only three rounds. It was not kept.
