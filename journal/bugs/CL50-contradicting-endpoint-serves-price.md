# CL50: An endpoint that had shown another branch still served its price

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of CL50 to CL53 it was is a guess.
- **Test:** `TestEndpointThatContradictsTheCheckpointServesNoPriceBeforeTheProof` (`client`); "an endpoint that contradicts the checkpoint ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Cause.** The proof of a fork can need handovers and a committee. If those were refused or slow, the whole check counted as unanswered, and the read continued.

**Fix.** In both SDKs the contradicting header alone rejects that endpoint's answer. It is unverified, so the alarm still needs the proof. This was reproduced only in the tests.
