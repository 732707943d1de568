# CL501: the TypeScript SDK took a dropped handover for a truncation

- **State:** fixed
- **Found by:** the reproduction of [CL9](CL9-fork-across-handover.md), in the first run of all reproductions since restarts were built
- **Test:** "a restart that drops a verified handover is a fork, ..." (`sdk/typescript/test/restarts.test.ts`)

**Symptom.** Every validator returns to a snapshot from before a handover, and the new branch later hands over to the same committee. Go raised the fork alarm. TypeScript reported a truncation, and went on with the new branch's latest prices.

**Cause.** A restart that drops a handover is a fork, because a retired committee has certified it. Go and the nodes require the first round after the restart to have the checkpoint's next committee. TypeScript required that only for an uncertified base.

**Why no test saw it.** The cases that both SDKs share have no branch that reaches the same committee in another round. With any other committee, an earlier check refuses the answer.

**Fix.** TypeScript applies the condition to both kinds of truncation.
