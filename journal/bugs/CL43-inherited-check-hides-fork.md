# CL43: An inherited fork check used up the wait of the read

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestInheritedBranchCheckDoesNotDelayTheCheckOfARead` (`client`)

**Symptom.** `oracle price` printed the other branch's price at a latency of 0.4 s (`sdk/inherited_check_hides_fork`).

**Cause.** The inherited checks and the read's own ran in sequence under one deadline.

**Fix.** They run concurrently.
