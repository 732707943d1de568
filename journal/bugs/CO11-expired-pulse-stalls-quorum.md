# CO11: a restored quorum publishes nothing for 35 s, and skips a round that is due after the outage

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestReturningMemberJoinsTheCommitsOfAStalledRound`, `TestTickQuorumAfterTheOwnCommitDoesNotStopTheTicks` (`internal/protocol/scenarios/pacing`)

**Symptom.** In `core/expired_pulse_stalls_quorum`, two of four members had committed for round 3 when a third returned 1.5 s before round 5. The next round came after 35 s and had no prices, and round 5 was skipped.

**Cause.** The returning member's tick completed a pulse for round 4. That restarted the period and 20T in which the committed members do not tick.
The pulse then expired at the returning member, which took the commits for round 3 as a pulse only if that was its newest one.

**Fix.** Three changes to when and for which round a member commits. No voting rule changes, so agreement is unaffected.

| Rule | Progress and inclusion |
|---|---|
| A member commits for the round that has commits of more than W/3, whatever pulsed later | One of those commits is honest, so that round has pulsed. The honest members outside them weigh under 2W/3, even if the faulty commits were shown to this member alone. So no honest quorum for another round is lost |
| The wait without ticks runs from the pulse of the own commit | It ends earlier than before, and only if another round pulses at the same height. Ticks stay limited to the clocks of a quorum |
| After it has fetched the parent, a member waits T before it commits for a pulse that skips a round | Its state request returns the others' commits in that time. The wait depends on no peer, and within budget no round is skipped |

**What failed.** The first rule alone left the stall when only a quarter had committed. The first two left one unpriced case, in which the member committed before the commits reached it.
`TestMembersWithDifferentRoundsShareOneSeal` relied on half of the members not joining the other half; it now splits off a quarter, with the same assertions.

**Checks.** `make long` passed. `oracle-sim search` found nothing in 18,046 runs. Of 12,000 further seeds, 11287 fails, as it does at 4f00945; a needed member has lost its votes there.

**Cost.** A stalled round that used to be `no_price` now has prices. It keeps its scheduled timestamp, although the returning members sample at the end of the outage, as they already did when no later round had pulsed.
Since [KP21](KP21-minor-protocol-limits.md), it is `no_price` again if it needs samples from after its deadline.
