# CL203: `CompleteForkChecks` skipped the endpoint that could prove a fork

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestCompleteForkChecksAsksTheNextEndpointAfterAPrunedOne` (`client`); "completeForkChecks asks the next endpoint ..." (`sdk/typescript/test/required-checks.test.ts`)

**Symptom.** `oracle price` printed the other branch's price with status 0 if the first gateway had pruned the checkpoint's round, although the second had it.

**Cause.** Both SDKs returned once the endpoints in use had answered, even if that confirmed nothing.

**Fix.** They then ask the other endpoints at once, and wait for a confirmation or for all answers.

**Cost.** While no endpoint can confirm a check, any hung one makes a command wait for its `--timeout` (CL90). The pruned endpoint's answer cannot tell whether the hung one has the proof.
