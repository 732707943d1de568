# CL40: Pending fork checks accumulated until every command failed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCompleteForkChecksConfirmsSlowChecks`, `TestReadWaitsForASlowBranchCheckThatCannotBePostponed`, `TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed`, `TestMinRoundHeaderLeavesNoPendingCheck` (`client`); "a read waits for a slow branch check ...", "a matching Oracle-Min-Round ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Symptom.** At a latency of 1.2 s, every `oracle price` failed after 1,024 runs. That script is lost. In a new one, five short-lived TypeScript processes at a latency of 0.4 s left five checks, and none with the fix.

**Cause.** Each process canceled its checks after 1 s, or 250 ms in TypeScript. Overlapping processes also restored the checks that others had confirmed.

**Fix.** The header that a node attaches to a latest value answers the check (KE15). Commands complete their other checks, as a TypeScript program can with `completeForkChecks`. A save restores no removed check. With a full list, a read of either SDK waits for its own check.

**What failed.** Completing the checks alone left the first script failing. The wait with a full list was first dropped in TypeScript, because its test also passed without it. The new test does not.

**Cost.** That of CL44.
