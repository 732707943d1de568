# KP16: with honest clocks over a period apart, faulty members skip or unprice rounds

- **State:** partly fixed. If honest clocks are over a period apart, faulty members can skip or unprice the first rounds after the launch or an outage.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestStepOfOneClockSkipsNoRoundAtAShortPeriod`, `TestRestartWithAFastClockSkipsNoRound`, and the expected failure `TestKnownClockSpreadSkipsRoundsAfterAnOutage` (`internal/protocol/scenarios/pacing`)

**Symptom.** In the simulator at a period of 3 s, a step of one clock by 15 s skipped 4 rounds, and a restart with such a clock unpriced one.

**Cause.** A member ticks beyond its parent's successor only as far as a quorum's clocks have come. It stored each clock as a difference from its own, so it took its own step for a step of all.
After a start it had no readings, and counted every member with its own clock. Faulty members echoed that tick.

**Fix.** No voting rule changes, so agreement is unaffected.

| Rule | Progress and inclusion |
|---|---|
| The monotonic clock extrapolates each status | The successor is still ticked by the own clock, and that tick is a new status. So a step of all clocks costs one delay more, or up to a period if the successor was ticked already. Faulty claims lower a tick by twice `max_clock_skew` at most, as before |
| A member without a status does not count toward that quorum | It has the effect of a faulty member that claims a slow clock. Without a quorum of statuses, the own clock applies |
| While it awaits its peers' answers, a started member ticks by its clock only with a quorum of statuses | A pulse needs those statuses too. Every connection starts with one, and the member requests them again until the answers are in. It still echoes, and joins commits |

[review-pacing.md](../review-pacing.md) had rejected the first rule, because a step of all clocks would stay hidden. The tests of such steps pass unchanged.

Gaps / unpriced rounds in 60 seeds with this fix alone, with each honest clock exact or 15 s off, and 3 of 10 members sending only random ticks. Gaps count from the third round after an outage, and the second after the launch:

| Fault | 3 s, before | 3 s, after | 10 s, before | 10 s, after | 30 s, before | 30 s, after |
|---|---|---|---|---|---|---|
| 4 members crash | 7 / 20 | 2 / 12 | 1 / 35 | 1 / 21 | 0 / 18 | 0 / 5 |
| They pause | 4 / 10 | 4 / 10 | 0 / 18 | 0 / 18 | 0 / 4 | 0 / 4 |
| They are partitioned | 2 / 12 | 2 / 12 | 0 / 42 | 0 / 42 | 0 / 22 | 0 / 22 |
| None, from the launch | 16 / 3 | 12 / 2 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

**What remains.** These cases were not traced. By the rules, after an outage the fast and the slow honest clocks tick different rounds, and faulty ticks choose which one pulses at each member; see [KP4](KP4-unpriced-round-after-outage.md).

Ignoring the ticks of disconnected members, which reduced KP4, leaves the expected failure: its outage is a pause, which closes no connection.

**Cost.** After a start, the first tick waits for a quorum's statuses.

**Checks,** together with the fixes of KP8, KP15, KP17 and KP22. `make long` passed, as did 12,000 seeds of `oracle-sim run`, and `oracle-sim search` found nothing in 25,999 runs.
`oracle-sim mutate` passed before the fix of KP22; it covers none of the changed files.

**Later.** [Overlapping rounds](../overlap.md) do not fix this. The expected failure passed on one intermediate build, by a change of timing alone.
In 8 draws of the clocks at 1 s, an outage of 15 s was followed by 1 to 4 unpriced rounds and at most one gap, all within 3 s, and by none in the next minute.
A handover to a committee whose clocks are 15 s faster skips about 10 rounds at 1 s, without any faulty member (`oracle-sim trace 7003608 --period 1s`).

That handover skips nothing with [the pacing clock](../pacing-clock.md), which leaves the outages as they were.
