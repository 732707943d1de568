# KN10: a restart across the checkpoint hides that its base is on another branch

- **State:** partly fixed
- **Found by:** a model that reviewed the history proofs, by reading. The generated cases of [CL613](CL613-sdks-judge-forks-differently.md) now show it
- **Test:** `TestSDKsAgreeOnEveryRelationOfTwoChains` (`client`), an expected failure in 5 of 336 cases; `TestCheckpointsBeforeATruncationAndAHiddenForkDifferOnlyInHashes`; and the expected failure `TestKnownUncertifiedRivalHandoverRaisesTheForkAlarm`

**Symptom.** The served chain has replaced the reader's round N, and then restarts from its own round N across the reader's checkpoint. The SDKs report a truncation after N, although the reader's round N was dropped too, or the two are a fork.

**Fixed.** If that base has no certificate of its own, which needs no faulty member, the range now includes it.
If it is certified, both SDKs raise the fork alarm when it contradicts the checkpoint, or one of the last 4,096 rounds that the process has followed (`TestRunningClientFindsAForkBeforeTheBaseOfARestart`).

**Open.** A process that starts from a checkpoint, or that has skipped the base's height, still reports a truncation. A checkpoint holds only the root of its history, and no endpoint proves a leaf under a dropped header.
A frontier in the checkpoint would not suffice, because the base usually lies inside one of its peaks. Orphans do not help, because a node of the other branch never had those rounds. The fix to try is to store the last leaves with each checkpoint.
That needs a new key, which programs of 0.3.0 refuse in a shared file, and covers only a base among those leaves. [CL751](CL751-abandoned-incarnation-narrows-truncation.md) needed none, because it has no fork.
Its wider range does not help here: every ordinary truncation would have to start with the committee's term.

**Why today's checkpoint cannot show it.** A test builds two readers of one served chain: the first has only lost rounds, and the second has forked before the base. Their headers differ only in hashes over dropped rounds, which no node needs to hold.
Any earlier round can be the base, so a checkpoint that always tells them apart needs a hash for each round. A false alarm at every such truncation would be the only other answer.

## A base that is an uncertified handover

Such a base raised the fork alarm, although it needs no faulty member. Both SDKs now report a truncation if all of these hold:

- The restart is later than the checkpoint, and the checkpoint's current committee has certified it.
- The next committee's first round follows a restart too. It would otherwise have seen the handover's own certificate.
- The handover's parent is known to precede the checkpoint: it is the checkpoint's parent, or the process has followed that height.

Without the last condition, the fix would hide forks that raise the alarm today. `TestKnownUncertifiedRivalHandoverRaisesTheForkAlarm` has two such checkpoints for one served chain,
one truncated and one forked, and the argument above applies to them. So the false alarm remains for a new process whose checkpoint is beyond the rival's round. Walking back through a node's orphans could
prove that parent where a node still has them, and was not tried.

Two further changes came with it. The cross-check of a stale checkpoint began with the term of the round after that checkpoint, which can now be the next committee's: retired keys would have escaped it
(`TestRivalHandoverHidesNoRetirement`). Go had called a rival handover in a later round a truncation without these conditions, where TypeScript raised the alarm; both now apply them.

The tests are `TestSDKsAgreeOnARivalHandover`, with 13 cases for both SDKs, `TestSubscriptionReportsARivalHandoverBeforeItsLastRoundAsATruncation` and the last one of `sdk/typescript/test/restarts.test.ts`.
Such a truncation costs one more header and its proof. No run on real processes has produced it.
