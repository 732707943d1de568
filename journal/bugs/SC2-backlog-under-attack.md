# SC2: a Byzantine third causes a backlog at 1 s

- **State:** fixed
- **Found by:** a run with 120 validators on separate machines (a model), on 0.3.0
- **Test:** `TestSilentLeadersAtEveryPriceHeightCauseNoBacklog` (`internal/protocol/scenarios/pacing`)

**Symptom.** With 1% packet loss, 20 of 100 rounds missed the deadline of 5 s, and two had no price. Later code measured a p99 price age of 5.3 s.
In [the recorded check](../separate-machines.md), two queued rounds were sampled 2 s after their timestamps, and held a later fall of 5%.

**Cause.** Nearly every round fails a view, and price heights are sequential ([KP15](KP15-short-periods-miss-deadlines.md)). No component owns a round's deadline, so its waits add up (RV5).

**Fix.** The failing views of a price height [run before its parent is published](../views-before-the-parent.md), so a slow round no longer queues the later ones.
A single round can still be late if several faulty leaders follow each other in one height (RV5).

**Cost.** Under attack, a member sends about 7% more packets, and its log holds the frozen set of each open round.
