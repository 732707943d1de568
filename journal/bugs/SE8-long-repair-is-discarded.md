# SE8: a validator discarded a long repair when few peers had the rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate` (`internal/node`)

`serving/long_repair_is_discarded`: 8 MB were staged, and then deleted.

**Cause.** The holder ignores requests beyond its rate limit, the other peers refuse at once, and 33 failures ended the repair.

**Fix.** A peer that lacks the next round is not asked for it again, and the staged rounds wait 15 minutes for the peer that sent them. Runs
take turns request by request, so that the wait blocks no other.

The holder's rate limit remains. The script ends after 130 s, before the repair; a copy that waits longer saw the 13 MB complete after 224 s.
A restart still discards staged rounds.
