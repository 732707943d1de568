# One time budget per round

**Problem.** Each wait beyond the grace interval had a limit of its own, counted from the start of its height. So the waits of a queued round added to its lateness (RV5, CO312).
The pair grace had to be safe in the worst round, with both heights waiting and a whole attack of 20T on top. That made it zero below a period of 11 s, although a usual round leaves 4 of its 5 s unused (KP7, KP14).

**Decision.** A wait ends at a fixed time after the round was due, and the waits of one window share a quota. [Tuning](../docs/reference/tuning.md#the-time-budget) has the rules and their argument.
They replace the limit of the pair grace (a tenth of the period, and half of the spare time) and its exception at the cutoff. No voting rule changed.

## Results

These are simulated, with 10 members. One pair needs a member whose entry is late.

| Case | Before | After |
|---|---|---|
| One reveal 1.2 s late, at periods of 0.5, 1 and 5 s | No price | Priced |
| One reveal 2 s late at 10 s, or 7 s late at 30 s | No price | Priced |
| Every commit 400 ms late, at 1 s | No price in any round | Priced from the second round |
| Every commit 6 s late, at 30 s | No price in any round | Priced in at least 10 of 12 |
| Every commit 9 s late, at 30 s | No price | No price |
| Seed 71305: exclusions and epochs of 1 s, at 500 ms | A backlog that broke a promise | Passes |

**Cost.** While a pair needs a member that withholds its entries, rounds of 1 s are delayed by 1.25 s in every 5 rounds, where they were not delayed at all.
At 30 s, the first withheld reveal in an hour costs 7.5 s instead of 1 s, and an entry that is sent late on purpose raises each round's waits to 7.5 s instead of 6 s. Rounds in which no pair needs a missing member are unchanged, unless a pair was lost in the last 120.

## Options

| Option | Verdict |
|---|---|
| Wait until the budget ends, in every round | Rejected on paper. One withheld reveal beside a thin pair would make every round of 1 s take 2.2 s, and every round of 30 s take 12 s |
| Charge only the waits that end without the entry | Rejected on paper. A faulty member sends its entry just before the end |
| Remember which members have let a wait expire | Rejected on paper. 39 members take turns |
| **A quota per window** | Built. It needs no judgment of a member. It also refuses an honest member that is over a quarter period late in every round, which is what remains of KP7 |
| Apply the quota to the wait after exclusions | Rejected. At 1 s, a slow member that most pairs need would count in one round of five, which is less than is promised today |
| Shorten the wait after exclusions if no late commit was seen in them | Not built. It would price the run of CO120's test, whose wait is for a member that is paused for 14 s. But a member that pauses for 3 s wakes to a final seal and never commits, so it would be left out for good |
| Choose the commits to wait for by the previous round's abstentions | Rejected on paper. Faulty members would report in one round and abstain in the next |

## A wrong guess

I expected the end of the wait to change nothing else. But the pair grace had also kept a member from freezing the announced union, and that dropped a late reveal which the member held and a pair needed.
`TestPairGraceForRevealsEndsAtTheCutoff` found it. A member now takes the union only if that loses no pair. At short periods, where the pair grace was zero, such reveals had always been dropped.
An expired round still takes the union: `TestOutageLeavesNoBacklog` showed that pricing a round from before an outage costs a leader's view, which made one more round late.
