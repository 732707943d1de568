# CO840: a period below two delays publishes old rounds

- **State:** open
- **Found by:** a model, with 120 validators on separate machines at a period of 100 ms
- **Test:** expected failure: `TestKnownPeriodBelowTwoDelaysPublishesOldRounds` (`internal/protocol/scenarios/load`)

**Symptom.** In five regions, the price age rose from 1.5 to 4.9 s, about 28 rounds were then skipped, and that repeated. Prices were 3.5 s stale, against 1.0 s at a period of 1 s. Beside 5 of 14 gaps, a round had no price.
The simulator shows the same without any fault: with 30 members, 2 and 5 rounds in 48 s had no price.

**Cause.** A slot opens with the previous slot's commits, and then needs a tick quorum, so rounds follow each other about 200 ms apart. The pacer skips no round that can still be sampled, because it cannot tell this from a backlog that will drain.
Near that limit, some members tick the next round and others the due one. Most rounds without a price counted only 45 to 66% of the members, which fits commits that split between the two.

**Attempts.** None was built. Skipping at once if the period is below the measured round trip would put a gap, and so that split, before every round.
Waiting half a unit for the other ticks would let the round expire after an outage that it survives today. A [tick that travels with the previous commit](../short-periods.md#what-stands-in-the-way) would halve the shortest period.
