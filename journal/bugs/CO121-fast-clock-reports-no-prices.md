# CO121: a member with a fast clock reports no prices in timely rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMemberWithAClockFarAheadReportsPricesInTimelyRounds` (`internal/protocol/scenarios/pacing`)

**Symptom.** One of 4 clocks is 62 s ahead at a period of 30 s, and another member stops. Every pair is `no_price` from then on.

**Cause.** The fix of KP21 used the lag of a quorum's clocks, which is limited to twice `max_clock_skew`.

**Rejected.** Without that limit, a faulty member that the quorum of statuses needs could claim a slow clock and hide any lateness.

**Fix.** A round is not past its deadline while members of more than W/3 have never shown a clock that is past it now. One of them is honest, so faulty claims alone hide nothing.
All readings since the own start count, so delayed statuses hide lateness only if those members have sent no timely one. Only the report's content changes, so progress is unaffected. The tester's script passes.

A corrected clock still counts as fast ([CO131](CO131-corrected-clock-counts-as-fast.md)).

**Cost.** The first report after such a step of a running node's clock still has no prices. The step looks like a suspension of the host, after which a price would be late
(`TestOwnClockStepCountsAsElapsedTimeUntilTheNextCommit` in `internal/protocol/round`).

The simulator had accepted a report without prices by the node's own clock alone. It now also requires such clocks on more weight than the fault budget.
