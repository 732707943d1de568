# CL204: `SubscribeAfter` delivered rounds of the other branch before the alarm

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestSubscribeAfterDeliversNoOtherBranchBeforeTheCheckpoint` (`client`)

**Symptom.** From a parent before the fork, it delivered 6 to 92 rounds of the other branch. `Subscribe` delivered none. TypeScript has no such method.

**Cause.** `linkRounds` took any parent for a delivered round.

**Fix.** The first batch needs the endpoint's version of a later checkpoint, and the unconfirmed checks if one of them follows the parent.

**What failed.** Requiring the checks before the parent too made a live subscription depend on history, which `TestSubscriptionsShareOneRepeatedBranchCheck` showed.

**Cost.** Those requests, whose refusal causes a failover.
