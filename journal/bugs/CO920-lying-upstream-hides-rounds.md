# CO920: after any restart, one lying upstream made a gateway hide its rounds

- **State:** fixed
- **Found by:** an independent tester (a model), in the [review](../review-handover-and-fence-fixes.md) of [CO313c](CO313c-gateway-stays-on-a-dropped-branch.md)
- **Test:** `TestUnlinkedRoundHidesNoStoredRoundBeforeOtherSourcesHaveHadTime` (`internal/historysync`), and [a script](../scripts/lying_upstream_hides_rounds.py) on real processes

**Symptom.** All validators lose power, and their restart drops no round. One upstream answers `pruned` for streams and proofs, and is 0.5 s faster than the honest one.
The gateway answered 503 for an earlier round until the honest upstream had supplied the hashes. That took 0.5 s in both runs.

**Cause.** The jump without a proof waited 2 s for other upstreams, counted from the first `pruned`. The halt before a restart used up that time, although no upstream had a round to deliver.

**Fix.** The gateway waits another 2 s after it has verified the later round, and omits the jump if its tip has moved. A wait that the jump's timeout ends early counts as none.

**Cost.** A gateway whose upstreams have all lost the restart continues 2 s later. A lying upstream still hides the rounds for as long as no honest one is reachable, if that exceeds 2 s.
