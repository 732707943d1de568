# SC2: a Byzantine third causes a backlog at 1 s

- **State:** open
- **Found by:** a run with 120 validators on separate machines (a model), on 0.3.0
- **Test:** the expected failure of KP15

**Symptom.** With 1% packet loss, 20 of 100 rounds missed the deadline of 5 s, and two had no price. Later code measured a p99 price age of 5.3 s.
In [the recorded check](../separate-machines.md), two queued rounds were sampled 2 s after their timestamps, and held a later fall of 5%.

**Cause.** Nearly every round fails a view, and price heights are sequential ([KP15](KP15-short-periods-miss-deadlines.md)). No component owns a round's deadline, so its waits add up (RV5).
