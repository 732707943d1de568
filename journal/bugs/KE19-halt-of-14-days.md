# KE19: after a halt of 14 days, validators exit and gateways stop following

- **State:** assumption. After a halt or outage of 14 days, each node needs a new checkpoint or `--trust-expired-checkpoint`.
- **Found by:** an earlier review (a model)
- **Test:** `TestRunningGatewayDoesNotExtendAnExpiredChain` (`internal/gateway`), `TestRunningValidatorDoesNotExtendAnExpiredChain` (`internal/node`)

**Cause.** A node sees the same messages after 14 days of halt as after 14 days of isolation, when leaked keys of a retired committee answer.
Resuming by itself would trade the halt for a forged chain.

A second review (a model) confirmed it. A quorum's fresh statement that it never handed over does not help, because the leaked keys can sign it too.
Only a member with a third of the weight and an intact log knows that no handover happened without it, and it alone is no quorum.

**What changed.** `--trust-expired-checkpoint` lasted for the whole process, and so also covered later outages for which nobody had vouched.
It now ends with the first stored round within the age limit (`TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound`, in `internal/gateway`
and `internal/node`).
