# CL25: `SubscribeAfter` ignored a parent of another branch

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSubscribeAfterAParentOfAnotherBranchRaisesAFork` (`client`)

**Symptom.** After a real fork and one latest read, a subscription from a stored header gave neither a round nor an error (`clients/subscribe_after_ignores_contradiction`).

**Cause.** The trust store dropped a parent that contradicted a verified header, and streamed rounds were compared only with that store.

**Fix.** A certified round that contradicts the parent itself raises the alarm. A successor of the parent whose committee contradicts the checkpoint starts a branch check; that case hung in the same way.

**Rejected.** Raising the alarm in `SubscribeAfter` itself could take a damaged checkpoint for a fork (CL5), because its committee may not be loaded yet. So the alarm comes with the stream's first round.
