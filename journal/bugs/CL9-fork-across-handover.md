# CL9: Neither SDK detected a fork across a handover

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestForkAcrossAHandoverIsDetected` (`client`); "a fork is detected if ..." (`sdk/typescript/test/forks.test.ts`)

**Symptom.** Go reported `unverifiable`, and TypeScript moved to the other branch (`clients/fork_across_handover_is_missed`).

**Cause.** The other branch's version of the checkpoint's round had another committee, so the term check rejected it before the comparison. TypeScript discarded that error.

**Fix.** The branch check verifies that round under the branch's own committee: an unexpired verified one, or one that certified handovers lead to from such a committee. It also runs when an answer's committee contradicts the terms. TypeScript fails the attempt on a forged answer.

**Rejected.** Comparing the two headers at the handover's height needs the client's own handover, which a checkpoint does not hold. It would miss the fork in every command.

**Cost.** Recently retired keys can raise the alarm through this check too. They already could through `/v1/forks` (KP11). Two tests required no alarm for a branch without the handover, and were replaced.
