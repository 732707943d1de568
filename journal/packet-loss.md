# Packet loss with a bare quorum

## Problem

In the second independent check, a round with 31% of the weight down and 2% loss took 3,337 ms, and its samples were 1,551 ms apart.
With a bare quorum each member needs the tick and the entry of nearly every other. Among 6,480 links some packet is lost twice in
almost every step, and TCP then takes over a second. Repair from neighbors only began once a member had enough entries.

## Options

`oracle-sim bench --period 5s --packet-cost 150us --jitter 10ms --pairs 20 --runs 6 --rounds 20 --crashed 39 --loss 0.02` reproduced it.

| Change, each on top of the one above | p50 / p99 / maximum, ms | Latest sample, ms |
|---|---|--:|
| Before | 2,030 / 2,895 / 3,519 | 2,318 |
| Commits of more than W/3 are a pulse | 1,214 / 1,528 / 1,638 | 253 |
| Ask neighbors before there are enough entries | 1,179 / 1,387 / 1,455 | 252 |

With all members up and 1% loss, neither changes anything. On 120 VMs with 39 crashed and 2% loss, 25 rounds took 1,167 ms at p50 and 1,580 ms at most.

- The first version took the pulse from commits for any round. After an outage a commit is for the round before the pulse, so members committed
  for different rounds, and the first round had no price. The test of an hour-long partition caught it. Only the round after the parent counts now.
- The first early repair also fired on a slow link: 400 pairs at 5 Mbit/s went from 0.98 to 1.24 s. It now needs three quarters of the entries.
- A lower `TCP_RTO_MIN_US` and linear timeouts were not built. They would retransmit reveals that only wait in a slow link's queue.
- Fetching votes from neighbors was not built. It needs a new message and a pairing per vote, and would save up to one timeout in each of three steps.

## Real loss at an MTU of 1,500

120 single-core VMs in `wan5`, 1% loss, healthy members, 20 rounds each. An entry is the last packet of its flight, so its loss waits for a timeout of a round trip plus 200 ms.

| | Price age p50 / p99, ms | CPU, ms | Sent, kB |
|---|---|--:|--:|
| Linux defaults | 623 / 669 | 71 | 270 |
| `TCP_RTO_MIN_US` 40 ms, `TCP_DELACK_MAX_US` 20 ms | 592 / 647 | 65 | 253 |

That is one run each; without loss, at an MTU of 60,000, another set of VMs gave 538 / 601. The objection above did not hold: at 4,000 pairs behind a cap of 100 Mbit/s,
retransmissions were 1.07% of the machines' TCP segments without the options and 1.11% with them. The options are now set.

They do not help where the protocol is the cause. Before view 1 took the union of the sets, `production-mixed-2s` gave 2,285 / 4,497 ms without and 2,448 / 4,517 with them, and skipped 4 of 35 rounds:
a round that overruns starts the next one inside that one's pauses. And those 4,000 pairs took 5 s a round, because the grace interval ended while reveals were still arriving.

## What a lost tail packet costs

`production-mixed` at an MTU of 1,500 with 1% loss gave 1,129 / 1,351 ms over 62 rounds. Of 20 retransmissions per node and round, 15 were tail loss probes, and the slowest rounds had lost a vote.
A probe nominally waits two round trips, but Linux caps that at the retransmission timeout. On 136 sockets with a round trip above 50 ms, that timeout exceeded the round trip by 43 ms at p50, 105 at p90 and 210 at p99.
No retransmission can save the round trip itself, so the transport was left alone. Only a second path, such as a forwarded certificate, is faster.

- A trailing packet would turn the probe into a fast retransmission. It saves at most those 43 ms, and doubles the packets.
- A reveal of 400 pairs would fit in one packet as differences from the sender's previous one. That needs a negotiated format, and votes are single packets already.
