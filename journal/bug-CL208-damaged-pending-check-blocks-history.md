# CL208: A damaged `committee_hash` in `FILE.pending` blocks reads of history

- **State:** open. Reads of history fail until the file is deleted; the error names it.
- **Found by:** a tester of the clients (a model)
- **Test:** expected failure: `TestKnownDamagedPendingCheckBlocksHistory` (`client`)

**Symptom.** Each `oracle price --round` fails as `unverifiable` at a healthy gateway, since the fix of CL130.

**Cause.** No endpoint has that committee, so the required check never gets an answer.

**Fix.** Not attempted. Dropping the damaged check could hide the fork that it was kept for.
