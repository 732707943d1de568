# CL40: Pending fork checks accumulated until every command failed

- **State:** partly fixed. Short-lived TypeScript processes on a slow link may still accumulate checks; that is not reproduced.
- **Found by:** an independent tester (a model)
- **Test:** `TestCompleteForkChecksConfirmsSlowChecks`, `TestReadWaitsForASlowBranchCheckThatCannotBePostponed`, `TestSaveDoesNotRestoreACheckThatAnotherProcessHasConfirmed` (`client`)

**Symptom.** At a latency of 1.2 s, every `oracle price` failed after 1,024 runs (`sdk/pending_checks_stop_commands`).

**Cause.** Each process canceled its checks after 1 s. Overlapping processes also restored the checks that others had confirmed.

**Fix.** Commands complete their checks. A save restores no removed check. With a full list, a Go read waits for its own check.

**What failed.** The first change alone left the script failing. The third was tried in TypeScript and dropped, because its test also passed without it.

**Cost.** That of CL44.
