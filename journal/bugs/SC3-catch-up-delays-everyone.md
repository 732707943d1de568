# SC3: a catch-up of a fifth of the members at 4,000 pairs delays every round

- **State:** open
- **Found by:** a run with 120 validators on separate machines (a model), on 0.3.0
- **Test:** None yet

**Symptom.** 24 members restarted 35 rounds behind, at 1 s on 100 Mbit/s. They did not count for 16 rounds, and the p99 price age was 6.8 s.

**Cause.** Not traced. The run has not been repeated since reveals are coded.

**Why it has no test.** The symptom is a latency on real links. Without a traced cause, there is no count of requests or bytes that a deterministic test could bound.

In the same runs, 4,000 pairs at 1 s had a median price age of 1.8 to 1.9 s without any fault (SC4). That is [CO316](../cpu-per-round.md).
