# CL42: A pending check repeated the alarm after the recovery from a fork

- **State:** partly fixed. After a fork, the user must delete the `pending` field of a TypeScript checkpoint.
- **Found by:** an independent tester (a model)
- **Test:** `TestPendingChecksOfADeletedCheckpointAreDiscarded` (`client`); expected failure: "known: a pending check repeats the alarm ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Symptom.** The alarm returned after the documented recovery (`sdk/pending_check_repeats_resolved_fork`).

**Cause.** Go imported `FILE.pending` although `FILE` was deleted. The manual did not mention the `pending` field of TypeScript.

**Fix.** Go discards the checks of a deleted checkpoint. The manual and the TypeScript error name the step. The script, which is lost, lacked that step, and still failed in TypeScript.

**Why the step remains.** The operators' choice changes neither the checkpoint nor any answer of the chosen branch's nodes. So a client that continues after the choice also continues before it. Go has the same step, the removal of `FILE.fork`. Dropping `pending` from an export after the alarm would pass the script, but a restart by a supervisor would then clear an open alarm.
