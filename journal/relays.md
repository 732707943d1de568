# Relays and implied ticks

## Problem

Ticks, commits and reveals were all-to-all: 357 of a validator's 440 packets at 120 members, and 3,000 at 1,000. CPU missed its
60 ms target, and 1,000 validators took 6.6 s ([aggregators](aggregators.md)).

## Options for entries

| Option | Verdict |
|---|---|
| Through the region's aggregators | Not built. At 1,000 members an aggregator would send 1.6 MB to each of 200 neighbors |
| One relay per region, a different one per author | Not built. Nothing is batched, so the packets stay |
| Groups of √n, one relay per pair of groups | Built. About 3√n packets per step, and the bytes are spread evenly |

The author names the recipients, so members need not agree on the groups. With groups derived by the relay, a restarted member,
which does not know the neighborhoods of members that are down, would have left gaps in every round.

Faulty members can place themselves as all relays of one author. Asking neighbors does not repair that, so a withdrawal asks the author
and restarts the grace interval. That costs the first round of a silent fault 60 to 300 ms in the simulator.

| 120 x 400, healthy | Before | After |
|---|---|---|
| Simulator at 100 µs per packet, relays alone: p50, modeled CPU, sent | 508 ms, 109 ms, 252 kB | 502 ms, 75 ms, 318 kB |
| 120 VMs, 40 x 1 s, 217b9b7 and 9b3dfe1, which also has [the idle CPU changes](cpu.md): p50 / p99, CPU, sent | 519 / 558 ms, 64 ms, 251 kB | 517 / 546 ms, 48 ms, 296 kB |
| MTU 1,500 and 1% loss, 50 x 2 s: p50 / maximum | 607 / 679 ms | 600 / 717 ms |

The median of bytes rises because 10 of a group's 12 members do all the relaying. The simulator row includes a defect that the first
unit test found: relays got each entry twice. Under 1% loss most members have withdrawn at any time, and CPU is 62 ms.

## 1,000 validators

**First run** (d0d4729; 250 VMs of 2 cores, 22 x 4 s): p50 12.5 s, and every deadline missed. I had only lengthened the lead to 1 s,
and expected the ticks to fit. They did on the median VM (pulse 605 ms before the sample time), but 5% of the validators sampled over
0.5 s late, and some 9 s. Validators of one VM differed by seconds, which suggests drops in the tunnel and TCP backoff. Everyone
withdrew, the added packets made more entries late, and the network never returned to relays.

So each fallback that is cheap at 120 members feeds itself at 1,000. Large committees now keep no memory of faults, and omit ticks.

| Way to omit ticks | Result |
|---|---|
| Signed ticks through relays | Not built. A signature check costs as much as the packet |
| A pulse hint from aggregators | Not built. A faulty aggregator could make a member with a fast clock sample early |
| Imply a tick at the own tick, if the clocks are within the lead | 20 of 35,767 seeds lose a timely member. With 120 ms of offset the pulses differ by more than the grace interval assumes |
| Imply it when the peer's extrapolated clock reaches it | 1 of 100,000: a reading that a pause delayed stays wrong for 16 rounds |
| Also ask everyone after a pause | 1 of 100,000: the network delays readings too |
| Ask everyone when the pulse is late | No failure, but 500 members at 400 µs per packet take 2,657 ms. The burst delays the new readings, so it repeats |
| Keep the least delayed reading, and renew over half a period (kept) | No failure in 400,000 seeds; 400 members take 938 ms, against 2,162 ms for the row above. It also stopped self-service after a timeout |

The same trace showed that the retransmission timer, armed during recovery, fired at the first tick: an all-to-all request in round 1.

**Second run** (0ffb496; 250 VMs of 3 cores, 16 x 5 s): p50 882 ms, 99% within 1,285 ms, no failed view. The machines and the period changed
too, so the gain of implied ticks by itself is known only from the simulator. In round 6 two validators lacked reveals until their cutoff
and took up to 2,399 ms. The cause was not traced; the slower fetching under congestion probably added to it.

1,000 x 4,000 took 4,404, 2,443 and 1,597 ms at the median of its three rounds. The reveals took longer than the withdrawal timer, and
986, 847 and 422 members withdrew. TCP windows that grow from round to round would explain the trend. Next: scale that timer with the bytes.

## Review

A second reader found that faulty authors could name one victim to every relay: with 13 of 40 faulty it got 728 entries a round instead of
52, enough at 1 s rounds to throttle its honest links. A neighborhood of 3 also had to relay a third of the committee each. Relays now forward
at most 3√n entries to one member, authors send directly to groups that would exceed that, and the read rates grow with √n. Peers on the
first release still get every tick; without that they were never counted.

## 300 rounds with 1,000 validators, commit c1089da

Members of a large committee now withdraw only once entries stop arriving, and authors answer a withdrawal after their decision. The missing answer
explains why the two validators of the second run waited. 1,000 x 4,000 went from p50 2,444 to 1,891 ms, with 131 withdrawals instead of 2,255 (other VMs, both changes).

1,000 x 400 ran at a 2 s period, to afford 300 rounds: p50 818 ms and p99 4,651 ms. The first 24 rounds had medians of about 1,150 ms, for an unknown reason.
In round 261 the four validators of one machine stalled. The seal's view 0 split, the price block waited 1.8 s, and the round took 4.9 s.
The next rounds each took about 2.3 s, so the delay lasted until round 271. Reveals took 1 s in rounds with no withdrawal, probably behind ticks, which are
implied only for the round after the newest published one.

No remedy was built. Candidates: imply ticks while one round behind, and send the votes of later views through aggregators.
