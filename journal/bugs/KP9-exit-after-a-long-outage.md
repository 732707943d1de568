# KP9: a validator exits after an outage of over 14 days

- **State:** assumption. After a halt or a clock step of over 14 days, operators must renew the checkpoint or start once with `--trust-expired-checkpoint`.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestKnownValidatorExitsAfterAnOutageOfOver14Days` (`internal/node`), `TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound` (`internal/node`)

**Why no fix is possible.** In one execution the network has halted for 14 days. In the other this node was isolated, its committee has retired, and the leaked keys answer it.
The messages are equal. Storing the next round serves forged prices in the second, and refusing it halts the first.
Voting on while serving nothing would keep the process alive, but every gateway and client expires by the same rule, so no price would reach a reader without an operator.

**What was fixed.** The flag lifted the rule for the life of the process. It now ends with the first current round.
