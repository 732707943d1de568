# KP19: a copy of a validator replaces a paused or partitioned original

- **State:** open. If two processes run with one key and cannot reach the same peers, both can sign, and the member counts as faulty.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestKnownCopyOfAPartitionedMemberSignsAConflictingCommit` (`internal/protocol/replica`)

**How it shows.** The original commits on one side of a partition, and a copy of its home on the other. When the partition ends, the peers hold evidence.

**Attempt.** A copied log did not count towards its own quorum until every member had answered, or two periods had passed.
The test still failed, and a plain host move stalled a bare quorum ([CO22](bug-CO22-host-move-delays-quorum.md)), so that wait now needs copies of a third of the weight.

Since [KP3](bug-KP3-old-copy-of-the-log.md), the copy of a running node has lost its votes, so it sits out the round in progress and needs answers from a quorum of others.
That leaves the copy of a stopped node, and an original that still learns of later rounds from some peers.

**Why it stays open.** The copy and its peers cannot tell a dead original from a partitioned one, and the documented host move must resume.
Exiting until the operator deletes the log would turn a move of a third of the weight into KP1. Fencing each height by session would need a quorum's answer before every commit, a new signing rule; it was not built.
Below a third of the weight, a duplicate causes evidence and no fork.
