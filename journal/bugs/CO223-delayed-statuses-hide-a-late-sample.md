# CO223: statuses that are all delayed hide a late sample

- **State:** fixed.
- **Found by:** an independent tester (a model)
- **Test:** `TestDelayOfEveryStatusSinceTheStartHidesNoLateSample` (`internal/protocol/scenarios/pacing`)

**Symptom.** Proxies delayed everything after each handshake by 5.5 s, at a period of 4 s. Round 1 had prices from 7.5 s after its timestamp. After one timely status it was `no_price`.

**Cause.** The exception of CO121 takes delayed statuses for clocks that are behind the own.

**Failed attempt.** Without that exception, the test no longer shows the bug, and `TestMemberWithAClockFarAheadReportsPricesInTimelyRounds` fails:
one fast clock beside a stopped member then unprices every pair for good, although members must sample whatever their clocks say. It was undone.
A node reads the same statuses in both cases. Bounding each status's delay by an echo would tell them apart, and needs a new exchange, which was not built.

**Fix.** That exchange now exists, and a status alone excuses no lateness; see [the pacing clock](../pacing-clock.md). If only the statuses are 70 s late, and all other messages timely, no round is published at all.
