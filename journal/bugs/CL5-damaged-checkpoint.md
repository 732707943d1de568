# CL5: One flipped bit in a checkpoint raised a fork alarm

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDamagedCheckpointRaisesNoFork` (`client`); "a damaged checkpoint raises no fork" (`sdk/typescript/test/forks.test.ts`)

**Symptom.** A healthy network was reported as forked, also after the file was restored (`clients/damaged_checkpoint_raises_fork`).

**Cause.** The checkpoint's own certificate was never verified.

**Fix.** A header from a file is verified before it becomes half of a fork, and a failure names the damaged file. Go also verifies a checkpoint of the genesis committee when it loads it. Later committees are not in the file.

**What failed.** Always requiring that verification hid real forks: a branch that never had the checkpoint's committee cannot supply its document. A valid certificate of another committee for the checkpoint's round now raises the alarm without it, because the header and the terms both name the committee. Any other contradiction without the document fails the read as `unverifiable`.

**Limit.** Format 1 has no certificate. It is trusted as before, until the first write replaces it.
