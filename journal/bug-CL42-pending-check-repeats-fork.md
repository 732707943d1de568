# CL42: A pending check repeated the alarm after the recovery from a fork

- **State:** partly fixed. After a fork, the user must delete the `pending` field of a TypeScript checkpoint.
- **Found by:** an independent tester (a model)
- **Test:** `TestPendingChecksOfADeletedCheckpointAreDiscarded` (`client`)

**Symptom.** The alarm returned after the documented recovery (`sdk/pending_check_repeats_resolved_fork`).

**Cause.** Go imported `FILE.pending` although `FILE` was deleted. The manual did not mention the `pending` field of TypeScript.

**Fix.** Go discards the checks of a deleted checkpoint. A TypeScript client cannot tell a resolved fork from an open one, so it keeps the alarm and the manual has the step. The script lacks that step, and still fails in TypeScript.
