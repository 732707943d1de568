# CO901: the log of a price height was replayed without its parent

- **State:** fixed
- **Found by:** [a review](../review-early-views.md) (a model), by reading. It was shown on `signing.State`, and not on real processes
- **Test:** `TestVotesOnAParentThatWasNotStoredKeepTheirBallot`, `TestPriceHeightSignsNothingUntilItsLogIsReplayed` (`internal/protocol/signing`)

**Symptom.** One step publishes a round, votes at the next price height, and publishes that too. The power fails after those votes are synced, and before either round is stored.
The next process enters both price heights before it has the first round.

- If the second height had frozen a draft, the process restored its `finalize` vote without the block. It could resend that vote, but had no ballot for a restart, and could not recognize a vote for a handover.
- If it had frozen a block, the process treated its intact log as lost. That part is older than the drafts.

**Cause.** A price block can be rebuilt only on its parent, and the replay ran once, when the height was entered.

**Fix.** A price height that has records replays them when its parent is published, and signs nothing until then.

**Cost.** A new process resends its `nullify` votes of a later slot only after the parent.
