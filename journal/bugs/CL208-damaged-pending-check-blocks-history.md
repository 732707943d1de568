# CL208: A damaged `committee_hash` in `FILE.pending` blocked reads of history

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestDamagedPendingCheckBlocksOnlyTheOtherBranch` (`client`); "a damaged pending check ..." (`sdk/typescript/test/required-checks.test.ts`)

**Symptom.** Each `oracle price --round` failed as `unverifiable` at a healthy gateway, since the fix of CL130. TypeScript failed likewise.

**Cause.** No endpoint has that committee, so the required check never got an answer.

**Fix.** A certified header that differs from the stored one in `committee_hash` alone counts as that endpoint's answer. Both have one parent, which names one committee, so they are no fork.
The check stays in the file, and still rejects an endpoint of another branch. Dropping it could hide the fork that it was kept for.

**Limit.** If a second field of the same header is damaged too, it looks like a header of another branch. Reads of history then fail with an error that names the file.
