# CL122: After a fork that dropped a handover, a subscription hung without the alarm

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestBranchWithoutTheHandoverRaisesForkError` (`client`); "a branch without the handover ..." (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** At an honest gateway of the other branch, a subscription from a round of a retired term retried forever with `unverifiable`.

**Cause.** The hash links of KE18 failed on the other branch's committee, before any branch check.

**Fix.** After unverifiable links, the client compares the checkpoint with that endpoint, which proves the fork.

**Wrong guess.** The first version passed the tester's script, but not the Go test, whose endpoint lacks the dropped committee's document and answers `not_found`.
