# KP4: the first round after an outage has no price

- **State:** partly fixed. If honest members of at most a third of the weight committed before the outage ended, and the quorum needs them, that one round has no prices and can take half a period.
- **Found by:** a reviewer of the pacer (a model)
- **Test:** `TestFaultyTicksCannotSplitTheCommitsAfterAnOutage`, `TestTickQuorumOfASkippedRoundCannotCauseNoPrice`, `TestTicksOfDisconnectedMembersCompleteNoTickQuorum`, and the expected failure `TestCommitsOfAMinorityDuringAnOutageCostNoPrices` (`internal/protocol/scenarios/pacing`)

**Symptom.** 4 of 10 members are out for 5 periods of 30 s, and 3 faulty ones send only random ticks. The honest commits split between two rounds.

**Cause.** A member commits once per height. As members reconnect, faulty ticks complete the previous round's pulse at some of them, a moment before the current one.
Separately, some members commit as the outage begins, or on a pulse that faulty ticks complete during it.

**Fix.** A member waits 8T before it commits for a pulse that its own tick and clock have passed. Faulty members cannot extend that wait without a newer pulse.
It ends once more than W/3 have committed, which precedes any seal, so it delays a commit by one delay after theirs.
The member then joins those commits ([CO11](CO11-expired-pulse-stalls-quorum.md)).

Unpriced rounds in 100 simulated outages, before and after both fixes:

| Honest clocks | Crash | Partition | Pause |
|---|---|---|---|
| Exact | 48, 5 | 67, 45 | 5, 5 |
| Exact or 15 s off | 62, 31 | 53, 27 | 18, 15 |

`TestTickOfASkippedRoundCannotCauseNoPrice` no longer skipped its round, so `TestTickQuorumOfASkippedRoundCannotCauseNoPrice` restores that attack, and asserts that the pulse occurs.
Its first version used a pause, and passed without the rules, because timers omit pauses. With a partition, it fails if both waits for an old pulse are removed.

**Second fix.** The ticks of disconnected members no longer count. That had been dismissed as preventing a single trace, but it reduces the partitions with an unpriced round from 26 of 60 to 8. Crashes and pauses stay at 3.
Within budget the connected honest members are a quorum of ticks, each connection starts with a status, and commits of more than W/3 still replace ticks. Faulty members could already withdraw a tick.

**What remains.** In the six remaining cases that were traced, one to three members had committed before the outage ended. The others cannot follow so few commits:
faulty members could show such commits to some members only, and so split any round.
Faulty members on the minority's side of a partition can still complete a pulse there. A fix needs a second commit per height, which changes the signing rules and the evidence format.

**Cost.** Up to 8T, about 2 s, for a round that is already past its deadline.
