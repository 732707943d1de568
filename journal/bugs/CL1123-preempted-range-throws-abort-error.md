# CL1123: a TypeScript read threw an `AbortError` that its caller had not caused

- **State:** fixed
- **Found by:** an independent tester (a model), in 4 of about 6,000 random reads on starved cores
- **Test:** `sdk/typescript/test/priority.test.ts`

**Symptom.** A read ended with a raw `AbortError`, and did not fail over.

**Cause.** A slow latest read preempts the ranges of its endpoint. If a range's own timeout then fired too, the range passed on the reason of the preemption, which is no `OracleError`.

**Fix.** It throws the reason of its own signal. The test shows that order of events, and the random runs were not repeated.
