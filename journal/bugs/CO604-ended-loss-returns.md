# CO604: a plain restart revived a loss of the log that had ended, and the quorum halted

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRestartAfterAnEndedLossOfTheLogKeepsTheQuorum` (`internal/protocol/scenarios/recovery`), `TestLossThatAnswersHaveEndedDoesNotReturnWithTheNextStart` (`internal/protocol/signing`)

**Symptom.** A member replaces its disk and recovers, another crashes, and the first restarts before the next round. Nothing was published until `oracle accept-data-loss`.

**Cause.** The answers of a quorum ended the loss only in memory. The log kept the horizon until the member's first vote.

**Fix.** The log forgets the loss as soon as the member may vote, which is the state in which a vote would have ended it.
The bound of the answers is then below the tip's stamp, so that committee had signed nothing beyond the tip, and no later committee existed at the loss.
Logging each lower bound was proposed. It needs a new field, because a bound above the tip holds for one committee only, and it helps only a member that is still waiting.

**Cost.** One sync of the log.
