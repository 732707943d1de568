# CL230: A new subscription delivered the other branch after a match before the fork

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestMatchBeforeTheForkDoesNotReplaceTheBranchCheckOfASubscription` (`client`); "a match before the fork ..." (`sdk/typescript/test/required-checks.test.ts`)

**Symptom.** A client read at gateway B before a fork, and then followed branch A. A subscription at B from before that read delivered up to 28 rounds of B before the alarm, in both SDKs.

**Cause.** `checkPastBranch` accepts any match from the given round on. A subscription gave it only its first round, so the match did not cover the later ones.

**Fix.** A subscription that starts before the checkpoint compares the checkpoint itself, unless the endpoint has shown it (`checkBranchFrom`).

**Cost.** One more request at such a start, whose refusal causes a failover.
