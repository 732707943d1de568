# CO1022: a silent member beside a fenced one stalled the chain for over a deadline

- **State:** fixed
- **Found by:** [a review](../review-early-views.md) (a model), in seed 77000120 at 500 ms
- **Test:** `TestSilentMemberBesideAFencedOneDelaysNoRestartBeyondADeadline` (`internal/protocol/scenarios/recovery`)

**Symptom.** One member of four had just started and was still fenced, when another lost power. The three running members restarted only 5 s later, and skipped a round that Recovery requires.

**Cause.** A host without power closes no connection, so it counted as a signer. The others waited for the timeout against members that falsely claim to sign, which is 6.25 s, or for the connection to end.

**Fix.** If the signers are a quorum only with members that have sent nothing for half of the stall timeout, and at least half a deadline, the stall times out after that time.
A running member sends or answers a state request more often during a stall.

- *Agreement* does not depend on when a restart is requested.
- *Progress.* The backoff of the stall timeout applies to both times. Faulty members gain nothing by silence: if the signers need them, they can cause the restart at once by claiming to be fenced.

**Cost.** Beside a fenced member, a needed one that pauses for 2.5 to 6.25 s now causes a restart at short periods, so the open rounds are `unknown` instead of late. From a period of 20 s on, nothing changes.
The started member still stays fenced for up to [a window after a gap](../costs-of-a-start.md#the-untraced-seed-of-co314).
