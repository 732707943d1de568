# CL1121: a TypeScript view never got a round after many handovers on a distant link

- **State:** partly fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `sdk/typescript/test/many-handovers.test.ts`

**Symptom.** The checkpoint preceded 30 handovers, and the round trip was 200 ms. A view and a subscription delivered no round in 60 s, because each connection timed out.

**Cause.** Each handover needs a history proof under the latest header. That header changes between attempts, so each attempt requested every proof again.

**Fix.** The SDK proves the last handover under the latest header, and the earlier ones under that handover, whose proofs it keeps. It needs no more requests than before.
If the last handover has format 1, it has no history root, and the attempts still keep no proof. Concurrent requests alone would only have raised the number of handovers that fit in one timeout.

**On real processes.** On three overloaded cores, the view then had a round after 35 s, and the control without a delay after 34 s. A subscription with `from` still had none after 60 s in that one run, which is not traced.
