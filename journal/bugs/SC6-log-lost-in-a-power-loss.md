# SC6: a member that loses its log in a power loss of all stays out for 34 s, and a halt in that time needs its operator

- **State:** partly fixed. [The review](../review-handover-and-fence-fixes.md) still had the halt where the logs have no bound: after an upgrade from 0.3.0, and after several lost logs
- **Found by:** a run at full size (a model)
- **Test:** `TestMemberThatLosesItsLogInAPowerLossCountsAgainBeforeTheHorizon` (`internal/protocol/scenarios/recovery`), the search `TestAnswersBoundEveryLostSignatureUnderTheAssumptions` (`internal/protocol/signing`),
  and [a script](../scripts/log_lost_in_a_power_loss.py) on real processes

**Symptom.** One of seven members loses its disk in a power loss. The chain resumes without it. Two others crash 18 s later, and the five publish nothing until `oracle accept-data-loss`.

**Cause.** It is not that of CO604. Ticks were not logged, so a member that had just started might have amplified any tick up to its horizon, and answered with that. All had just started, so the loss lasted until the chain had passed the horizon.
If the chain stopped earlier, the member could not exclude a lost vote for the tip's child, and entered no restart.

**Fix.** The log's start record has a bound on the member's ticks and requests, which is synced before they are sent. An answer carries that bound beside the horizon. [The protocol](../../docs/internals/protocol.md#fence) has the argument.
A lost log, one of 0.3.0, and a forward step of the clock give the horizon. A start lowers the bound to its horizon, so a clock that was far ahead has no lasting effect.

| Option | Result |
|---|---|
| Use the tick bounds if every member has answered | [Failed](#what-remains-and-a-failed-attempt). One absent member defeats it, and it needs clocks that never start behind, which a lost log does not need |
| Bound the loss by the answers' logged reservations | Not built. A commit or an entry into a restart follows only unlogged ticks or requests, so the member could sign twice |
| Let the logged bound replace the horizon in the answer | Not built. The fence of an old log also uses that horizon, and must hold if every log is old |
| A third value in the answer, which only a lost log uses | Chosen |

The search combines the answers of the real signing code, for 4 to 7 members of equal weight. It finds the violation if faulty members and old logs together reach a third, which the assumptions exclude.
The simulator's first starts now have the log that `oracle init` writes. Its empty log had no bound.

**Cost.** A healthy round has no further sync, because the reservation of a round covers the tick of the next. Any other tick or request of a member waits for one sync: after a gap, in a stall, and while the member is fenced or catching up.
A member with a lost log still cannot enter the first restart after the power loss. If the quorum needs it there, absent members and lost logs together hold a third, and its operator must accept the loss.

## What remains, and a failed attempt

The expected failure `TestKnownSecondPowerLossWithALostLogNeedsTheOperator` shows the case of several lost logs. Two of seven members lose their logs in a power loss, and a third in another one 12 s later.
The first two still answer with their horizon, so the third stays out. After two crashes, nothing is published. No round is lost, and no value is wrong.

[A variant](../variants/lost-log-bound-from-all-answers.patch) builds the first option of the table: once every member has answered, the highest tick bound limits the loss. It ends that halt, and reads no log, so it would also apply after an upgrade.
But the search then finds a bound of 0 for a signature in round 3, with 4 members, if the clocks start behind those of the earlier processes. The member could sign that round again, so the variant trades a halt for a fork.

A member cannot lower its own logged bound by the answers either, by reading. They show that no quorum of ticks *had* formed, but a peer that has not answered may hold its forgotten tick, and complete a quorum later.
