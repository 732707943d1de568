# KP19: a copy of a validator replaces a paused or partitioned original

- **State:** assumption. A key runs in one process at a time. A member with two counts as faulty, because a copy cannot tell a partitioned original from a stopped one.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestCopyOfARunningValidatorNeverSigns` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it shows.** The original commits on one side of a partition, and a copy of its home on the other. When the partition ends, the peers hold evidence.

**Attempt.** A copied log did not count towards its own quorum until every member had answered, or two periods had passed.
The test still failed, and a plain host move stalled a bare quorum ([CO22](CO22-host-move-delays-quorum.md)), so that wait now needs copies of a third of the weight.

Since [KP3](KP3-old-copy-of-the-log.md), the copy of a running node has lost its votes, so it sits out the round in progress and needs answers from a quorum of others.
That leaves the copy of a stopped node, and an original that still learns of later rounds from some peers.

**Why no rule of the copy can fix it.** Take members A to D of equal weight, and a copy A' from a clean stop of A.

1. A was moved and never runs again, and B has crashed. Faults are within budget, so A' must sign with C and D.
2. A was started again, and a partition leaves it with B. A' reads the same files, and gets the same answers from C and D, so it signs here too.

A wait for every member, as for copies of a third of the weight in KP3, would halt execution 1 on a single move.
Only the original could hold back: it would need a quorum's durable consent to its session before every commit and vote. That is a new signing rule with a round trip in each step, and it was not built.
Below a third of the weight, a duplicate causes evidence and no fork.
