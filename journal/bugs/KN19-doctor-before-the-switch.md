# KN19: the new `doctor` said that a validator of an old release had no prices

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestPricesOfAValidatorWithoutEstimatesCount` (`internal/cli/doctor`)

**Symptom.** Before the switch from a release before 0.3.0, `oracle doctor` and `oracle feed check` of the new binary showed every pair without a price.

**Cause.** They read the estimate, which such a validator does not send.

**Fix.** A price without an estimate counts as that estimate. The halt for the migration is now avoidable, because [the check before the switch](OP604-upgrade-check-reads-one-round.md) builds the history tree.

**What stays.** The first round of format 2 commits to the hash of every earlier round, so a network in which no node has some round cannot switch. The check now says so before anything is irreversible.
