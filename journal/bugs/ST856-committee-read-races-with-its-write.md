# ST856: a read of a committee during its write reported a damaged copy

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestReadOfACommitteeDuringItsWriteRewritesNoCopy` (`internal/store`)

**Symptom.** A node logged "rewriting a damaged copy of a committee" on a healthy disk.

**Cause.** `loadCommittee` found the first copy before `PutCommittee` had written the second.

**Fix.** A reader that misses a copy waits for that committee's writer, and reads the copies again.
