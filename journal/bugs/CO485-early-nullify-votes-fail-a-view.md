# CO485: nullify votes sent in advance failed an honest leader's view

- **State:** fixed
- **Found by:** [a review](../review-views-and-proposals.md) (a model)
- **Test:** `TestEarlyNullifyVotesCannotFailAnHonestLeader` (`internal/protocol/scenarios/voting`)

**Symptom.** With needed voters 108 ms from the leader, view 2 failed although the leader was honest.

**Cause.** The faulty votes and those of the leader's neighbors were a quorum at once. The view ended 3T/4 later, before the round trip to the distant voters.

**Fix.** A member waits at least T after its own vote. The view still ends by 7T/4, so a faulty leader gains nothing.
