# Rounds of 4,000 pairs and more

## Problem

120 validators with 2 cores and 100 Mbit/s had a price age of 685 / 1,187 ms (p50 / p99) at 4,000 pairs and 1 s, against 476 / 719 at 400 pairs. The target for the p99 is 1,100 ms.
The simulator, with coded reveals and no CPU for the pairs, gives 415 ms, of which 44 are the link. So the rest is CPU. With 16,384 pairs the network [collapsed](bugs/CO830-state-answers-repeat-reveals.md).

The profiles of three of those validators have this CPU per round. Their virtual machines are about half as fast as the machine of the other figures.

| Work | ms | On a round's path |
|---|--:|---|
| Polls: parsing, and the quotes' history | 81 | Half of them start 600 ms after the sample, beside the price votes |
| The sample | 30 | All, before the commit. A stalled host stretched it to 150 to 400 ms, and all members wait for the last commit |
| Decoding, copying and hashing 116 reveals | 20 | As they arrive |
| Results and their tree | 21 | All, on two cores |
| Packing and logging the reveals | 7 | All, before the vote |
| Saving the quotes; statistics of the API | 9; 7 | In bursts, every 15 and 60 s |

My first guess for the late commits was the save of the quotes. But the last commit came from a member with unusual CPU use in only 6 of 67 rounds.

## The sample is evaluated before its instant

Polled quotes do not change between the final polls and the sample, which is about 200 ms. The feed now evaluates the sample in that time, for the expected instant, and uses the result if nothing has intervened.
In virtual time the reports equal those of an unprepared feed. Five validators with 4,000 books and five sources shared two cores; old and new ran side by side and swapped cores:

| | Before | Prepared |
|---|---|---|
| Commit sent, p50, ms | 100, 90, 91 | 1.8, 1.6, 1.6 |
| Price age, p50, ms | 513, 521, 496 | 427, 423, 402 |
| Pairs without a firm price | 93, 94, 98 | 93, 94, 98 |
| CPU per round, ms | 108, 106, 98 | 108, 105, 97 |

Those validators queued for the cores, so one with its own cores gains its own 15 to 30 ms. The second snapshot takes about 6 MB.

- A feed with a stream gains nothing, because its quotes change until the instant.
- A sample that is called up to 40 ms late uses the prepared result. On schedule the round's timestamp is at most the prepared instant. Only for a member whose round starts early can an age be those 40 ms too low.
- A discarded preparation has updated the statistics of freezes, as a sample at that instant would.
- Evaluating on two cores was the alternative. It would save half, and nothing on a throttled host.

At 1 s, the first poll of a round comes only 150 ms before the final one, and a vendor that is 66 ms away does not get it. A large feed now omits it while the previous round is open.
That did not occur in the runs above, and its gain is not measured alone.

## The transfer time only for members that are sending

A price height waited for three times the uncoded transfer time, whoever was missing: 770 ms at 4,000 pairs, and 3.3 s at 16,384.

| Option | Verdict |
|---|---|
| The coded size of the own or the previous reveal | No bound: a reveal on a new connection has 48 bits per pair instead of 9 |
| A size with the commit | It tells something about a secret report |
| A factor of 2 instead of 3 | Machines have needed over 2 |
| A notice before a large reveal | One more message, and one such member lengthens every wait |
| **The closure or finalization, which precedes each reveal already** | Built. [The rule](../docs/reference/tuning.md#collecting) needs that certificate to leave before more than 1 MiB of copies |

The simulator had 120 members with Zipf weights, at 1 s and 100 Mbit/s. In each round, one more member pauses for 4 s just after its commit. Cells are median price ages in ms, of one seed.

| | First such round | Later ones, which also lack a commit |
|---|--:|--:|
| 4,000 pairs, before | 1,401 | 1,728 |
| After | 831 | 1,158 |
| 16,384 pairs, before | 3,942 | 4,268 |
| After, with the fix of CO830 | 951 | 1,158 to 1,278 |

The shorter time is 200 ms, and not the 95 ms of the uplink alone. On machines the slowest healthy reveals took up to 480 ms, and a wait that ends as a reveal arrives costs a view.
A member that stalls for 470 to 1,040 ms now misses that round, as it does at 400 pairs. A faulty member still gets the whole wait by sending its certificate, and the timeouts of led views are unchanged.

Random seeds have two pairs, and so never reach this rule. With the transfer time of 120 x 4,000 forced on every committee, the same 3 of 500 seeds were late with and without it.
At 1 s, 11 of 400 seeds recovered late with it and 10 without, and none broke inclusion. The one that differed waited for a restart, whose stall timeout has 24 transfer times.

## Coding the copies

A relayed or repeated reveal is now coded against the sender's last broadcast on that connection, and does not replace it. Between the five validators above, that took 15.3 bits per pair instead of 57, and at best 0.12 ms.
The scheduler still charges a copy at its uncoded size. That bounds the coding to about 400 copies a second, and keeps repairs at a quarter of the link. The simulator does not model this coding.

## On separate machines

Each row is one run of 120 validators on 2 cores and 100 Mbit/s. The machines differed between the runs.

| Run | Before | After |
|---|---|---|
| 4,000 pairs: commit sent, median | 30 ms | 1 ms; 97.6% of the commits left within 8 ms of the sample |
| 4,000 pairs: price age from round 4 on, p50 / p99 | 685 / 1,187 ms | 917 / 1,317 ms, with the prepared sample only |
| 16,384 pairs: rounds published of 40; p50 | 17; 9.5 s | 36; 3.0 s |

**The target of 1,100 ms is missed.** The second run at 4,000 pairs had one machine of half the speed, whose commit was over 260 ms late in half of the rounds, and every member waited for it.
It reached its samples over 40 ms late, and so evaluated them again. At 16,384 pairs the hosts, which also run the vendors, were busy for 118% of a core, and 39 rounds were late at some node.
Validators there peaked at 1,116 MB, above the lab's limit of 632 MB. That is not traced; the reveals of six slots and their decoded prices are 130 MB of it.

## What remains

- A member that is late for its sample discards the prepared one. It could keep it if its report could state the prepared instant as its time.
- CO832: the first reveal on a connection has no reference. At 16,384 pairs that is 0.95 s of the uplink, so the commits of the next round can wait behind it at a launch or a handover.
  With one queue for all messages, the simulator then counted 76 of 120 members in round 2, and round 3 took 9.5 s beside a crash of 12 members, because each led view of a price height waits 3.3 s.
- A member that is less than a jump behind probes a third of the members after one miss. At 16,384 pairs that is 16 MB per round, so it can stay behind for several rounds.
- The results, their tree and the packing take about 20 ms between the last reveal and the vote.
