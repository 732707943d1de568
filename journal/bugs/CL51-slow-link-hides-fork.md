# CL51: On a slow link, the SDKs returned the other branch's price

- **State:** fixed. With a node of an earlier release, KE15 applies.
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of CL50 to CL53 it was is a guess.
- **Test:** `TestNodeOfAnotherBranchThatRefusesTheCheckServesNoPrice` (`client`); "a node of another branch ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Symptom.** In a new reproduction on real processes, at a latency of 1.2 s, both SDKs returned a price of the other branch. With the fix both raise the alarm.

**Cause.** The check was a second request, for which a read waits 1 s in Go and 250 ms in TypeScript.

**Fix.** That of KE15: the answer to the check travels with the latest value.

**What failed.** The unfinished fix waited for three times the endpoint's last latency. It was dropped, because it helped no refused check, and let hung history stall a read for half the timeout.
