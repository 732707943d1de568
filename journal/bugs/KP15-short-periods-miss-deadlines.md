# KP15: periods of a few seconds miss deadlines

- **State:** partly fixed. Rounds overlap, and their deadline is 5 s. Below 500 ms over five regions, faulty members can still cause a backlog, and then late or skipped rounds. The round after a handover starts only once that is published, so it is late if both take over 2.4 s.
- **Found by:** `oracle-check` and the lab, run by a model
- **Test:** `TestSilentLeadersAtEveryPriceHeightCauseNoBacklog`, `TestShortCrashUnderAttackLeavesNoBacklog`, `TestEquivocationAndBadRevealsMissNoDeadlineAtTwoSeconds`, `TestShortOutageSkipsNoRound`, and the expected failure `TestKnownRoundAfterAnAttackedHandoverIsLate` (`internal/protocol/scenarios`)

**Symptom.** At a period of 2 s with two faulty members of ten, a crash of 1.6 s made up to ten rounds in a row late.
With round trips of 320 ms, 3 of 10 members that equivocate and send bad reveals make 11 of 12 rounds late or skipped, without any outage.

**Cause.** Each faulty leader adds a view. A round that starts late also waits for its ticks and the catch-up interval, so it took 1.9 s instead of 1.6 s, and the backlog shrank by 0.1 s per round.
The rule that skips a round applied only once a round had been lost.

**Fix of the backlog.** After two consecutive late rounds, a member skips the next if it would be late too, by the time between those two. It does not if rounds would be late even from a timely start.
It tries once per backlog, and only if its clock agrees with a quorum's ([CO70](CO70-backlog-rule-keeps-rounds-late.md)), so the backlog remains among skewed clocks.

No voting rule changes. Lateness is read from the time that a quorum's clocks have reached, so honest clocks of more than W/3 have passed the deadline, and their ticks had started that round.
The rule therefore needs two rounds that really were slow. It withholds only a tick by the own clock, for a period and a lead at most on the monotonic clock; the member still echoes, and joins commits.
Faulty members can hide the lateness from some members by their clock claims. I argued that those differ as on both sides of the older rule's threshold, and missed that the disagreement can repeat: that was CO70.

| Late + skipped rounds | Before | After |
|---|--:|--:|
| The crash above, 40 phases of 13 rounds, simulated | 206 + 22 | 51 + 51 |
| The same without a crash | 26 + 0 | 11 + 3 |
| 3 faulty members, `wan5`, period 1.8 s, 232 rounds | 174 + 3 | 93 + 24 |
| 3 faulty members, 160 ms one way, period 2.5 s | 105 + 0 | 19 + 9 |
| The same, period 2 s | 185 + 43 | 154 + 71 |

The fix of [KP16](KP16-clock-spread-skips-rounds.md) alone gives 128 + 35 in the first row, and the last three rows include it in both columns. On real processes, the original scenario missed 6, 7 and 6 of 9 deadlines before, and 3, 2 and 2 after,
alternately on a loaded machine and before the fix of CO70; then 1, 2 and 4. It still fails.

**Wrong guess.** The first version skipped only if the two rounds were under a period apart. On real processes they were 2.0 s apart, and one run of three kept its backlog. The limit now allows for the waits of a late round.

**What remains.** The union view, forwarding and incumbents reduced the time under attack; [union-view.md](../union-view.md) argues that much less needs another design.

**Cost.** Some rounds that were published late are now skipped, as the table shows.

**Later.** [Overlapping rounds](../overlap.md) replaced the backlog rule. The attack of the symptom now skips nothing, and serves each round within 5 s.
The former expected failure required the next sample time under attack, which no round of that latency can meet. Its successor keeps that bound without the attack.
[Shorter led views](../led-price-heights.md) then cut a price height under attack from 0.85 s to about 0.7 s. A period of 500 ms still backs up.
[Views before the parent](../views-before-the-parent.md) leave 0.3 s of it in sequence, so 500 ms keeps up. The six seeds of the expected failure then passed, and it got four more that do not.
