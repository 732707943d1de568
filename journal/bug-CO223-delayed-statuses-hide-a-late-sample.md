# CO223: statuses that are all delayed hide a late sample

- **State:** open. If every status since the members' start is delayed by over a period, a round can be priced from samples after its deadline.
- **Found by:** an independent tester (a model)
- **Test:** expected failure: `TestKnownDelayOfEveryStatusSinceTheStartHidesALateSample` (`internal/faulttest/sim`)

**Symptom.** Proxies delayed everything after each handshake by 5.5 s, at a period of 4 s. Round 1 had prices from 7.5 s after its timestamp. After one timely status it was `no_price`.

**Cause.** The exception of CO121 takes delayed statuses for clocks that are behind the own.

**Failed attempt.** Without that exception, the test no longer shows the bug, and `TestMemberWithAClockFarAheadReportsPricesInTimelyRounds` fails:
one fast clock beside a stopped member then unprices every pair for good, although members must sample whatever their clocks say. It was undone.
A node reads the same statuses in both cases. Bounding each status's delay by an echo would tell them apart, and needs a new exchange, which was not built.
