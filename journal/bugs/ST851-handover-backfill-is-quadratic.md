# ST851: the backfill of handovers decoded every later committee for each one

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestBackfillOfHandoversReadsEachCommitteeAFewTimes` (`internal/store`)

**Symptom.** 600 handovers took 50 s of CPU, with only 4 members and 40 pairs.

**Cause.** `FindCommitteeWithoutHandover` followed `previous_hash` through the decoded committees, of which the store caches 32.

**Fix.** It follows the store's cache of those hashes, and decodes each committee once. Each call still compares the later handovers with their leaves, which costs a hash and a small read for each.
