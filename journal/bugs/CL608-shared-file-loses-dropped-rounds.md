# CL608, CL603: a shared checkpoint file shrank a truncation, or reverted its acknowledgement

- **State:** fixed
- **Found by:** an independent tester (a model), on the released programs
- **Test:** `TestRandomCrashesAndTruncationsHideNoDroppedRound`, `TestAcknowledgementOfAnotherProcessResumesARunningClient`, `TestSubscriberLearnsOfATruncationThatAnotherProcessHasAcknowledged` (`client`)

**Symptom.** One process replaced another's `lost_round` of 10 by its own 5 (CL608). A running client wrote back a truncation that `oracle checkpoint` had acknowledged (CL603).

**Cause.** An acknowledgement was only the absence of a truncation, so a writer had to guess from its own memory whether the file's truncation was new.

**Fix.** Acknowledgements are stored, and one rule merges everything: see [the state of truncations](../truncation-state.md). `FILE.lock` is now readable by other users.

**Cost.** A client that is in use reads two small files once a second.
