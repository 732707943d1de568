# CO1240: honest members exceeded the frame rate at 250 ms, and closed their connections

- **State:** fixed
- **Found by:** a model that traced seed 88100254 of the simulator. It was not shown on real processes
- **Test:** `TestFailingViewsStayWithinTheFrameRateOfAShortPeriod` (`internal/protocol/scenarios/load`)

**Symptom.** Five members on a LAN have a period of 250 ms, and one of them runs two processes. After a crash, rounds stayed 4 to 5 s old until one was late, 10 s after the last fault.
The members closed 33 connections as floods, about every 3 s on each affected link.

**Cause.** A member could send 48 frames a second and 24 per round, which is 144 a second. Beside the second process, most heights take several views, and the rounds of a backlog follow each other faster than the period.
Once the limit delays votes, more views fail, and those add frames. So the backlog did not drain.

**Fix.** Below a period of 500 ms, a member may send 36 frames per round. These are 400 seeds from 88100000, with 5 members at 250 ms:

| Frames per round | Seeds that close a connection of an unmodified replica | Failed seeds |
|--:|--:|---|
| 24 | 3, with 44 closes | 88100254, 88100371 |
| 36 | 0 | 88100371 |

The seed also passes with 1.25 times the old rate, and without the second process. No rate is a proof: the views of a height have no bound.

The first version applied to every period. `TestKnownFaultyMemberDelaysARestart` then failed at 1 s: the first round after a power loss had no price, so longer periods keep their limit.
That defect is older, and listed as KP4 and KN20. In that test's scenario, 5 of 40 seeds show it with either limit, but not the same five.

**Cost.** A faulty member of a small committee can send 192 frames a second instead of 144 at 250 ms.

## Seed 88100371

That seed has no faulty member, and no limit of the transport affects it. Its epoch is one round, so each round waits for its parent. That takes about 270 ms while one member's links are slow, which exceeds the period.
A restart leaves the rounds 3.3 s old, they never catch up, and rounds 40 to 50 are skipped. The seed passes with epochs of 2, 12, 40 and 100 rounds, and without the slow links. So it is [CO312](CO312-waits-before-an-epoch-boundary.md).
