# CL42: A pending check repeated the alarm after the recovery from a fork

- **State:** fixed.
- **Found by:** an independent tester (a model)
- **Test:** `TestDeletedCheckpointEndsTheAlarmOfAnAbandonedBranch`, `TestPendingChecksOfEarlierReleasesAreIgnored` (`client`); `sdk/typescript/test/forks.test.ts`

**Symptom.** The alarm returned after the documented recovery (`sdk/pending_check_repeats_resolved_fork`).

**Cause.** Go imported `FILE.pending` although `FILE` was deleted. The manual did not mention the `pending` field of TypeScript.

**Fix.** Go discards the checks of a deleted checkpoint. The manual and the TypeScript error name the step. The script, which is lost, lacked that step, and still failed in TypeScript.

**Why the step remains.** The operators' choice changes neither the checkpoint nor any answer of the chosen branch's nodes. So a client that continues after the choice also continues before it. Go has the same step, the removal of `FILE.fork`. Dropping `pending` from an export after the alarm would pass the script, but a restart by a supervisor would then clear an open alarm.

## With history proofs

The text above describes 9cdf2d5. No check is pending any more. Both SDKs ignore the pending checks of earlier releases. See [the Go SDK on history proofs](../go-sdk-layers.md).
