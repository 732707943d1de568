# Catch-up of an empty validator

## Problem

The target is 2,000 verified rounds a second. A validator reached 640 from one peer. All figures are for 120 members
and 400 pairs, on a 32-core AMD EPYC virtual machine at a load average of 100 to 340 from other jobs, so they vary widely.

## Verification

`GOMAXPROCS=N go test ./chain -run '^$' -bench VerifyChain -benchtime 6x`, old and new alternately, in rounds a second:

| | 1 core | 8 cores |
|---|---|---|
| One pairing check per round, Merkle roots in series | 564, 536, 540 | 2,580, 2,521, 1,795 |
| `MultipleAggregateVerify` with 64-bit scalars, Merkle roots in parallel | 1,034, 1,170, 1,067 | 4,447, 4,237, 3,996 |

The one-core gain is that of the batch alone. What remains per round is a hash to the curve, two subgroup checks and a
Miller loop (0.57 ms), the Merkle root (0.16 ms) and the sum of 81 keys (0.1 ms), so one core stays below 2,000.

## The peer protocol

`GOMAXPROCS=8 go test ./internal/node -run '^$' -bench CatchUp -benchtime 1x -catch-up-peers N`, 8,000 rounds on loopback,
with the peers in the same process:

| | 1 peer | 8 peers | 119 peers |
|---|---|---|---|
| Before | 639, 641, 642 | 1,110, 1,518, 835 | |
| Batches, and replies exempt from the read rate | 1,652, 1,491, 1,921 | 3,052, 1,978, 2,717 | |
| Also a sync allowance of 32 MiB/s divided by the member count per peer | | About 120 | 994, 2,440, 1,290, 1,250, 1,400 |

- With one peer the bottleneck was the receiver's read rate, 370 rounds a second after the burst, and not verification.
  Exempting every sync reply would let any peer send 6 MiB per false height claim, so only verified progress earns it.
- The allowance drops a request that is over budget, and each drop costs the requester a timeout.
- Requests are not pipelined: a response has 125 rounds, so a round trip of 60 ms alone caps the rate near 2,000.

## What a sync request allowed a peer to do

Any connected peer is asked for rounds once it claims a later height.

| Response | Cost before | Now |
|---|---|---|
| 256 rounds with false signatures | 256 pairing checks on the protocol loop | Batches end at 1, 16 and 256 rounds, so the first fails alone |
| 6 MiB of committee documents | 508 ms of decoding on the protocol loop | Decoded only after a certificate has verified |
| An unfinished 6 MiB reply from each of 256 outsiders | 1.5 GiB, computed | At most four at once |

Likewise, replies under 128 KiB did not trigger the check of the outsiders' shared send budget, so each outsider that
never read could hold 8 MiB.

## Starting at a checkpoint

Syncing from genesis and only pinning the checkpoint keeps all history, but retired keys could fill the store with a
fork that never reaches the checkpoint. So the node fetches the checkpoint's round with a repair request before it creates
the replica, which needs no change to the protocol. The cost is that it cannot serve earlier history.

## A probe behind bulk requests

A probe is a request for one round, about 8 KB, on which a deadline can depend. The server had one queue, ordered by past use. One request for 1 MiB from each of
39 faulty members kept a probe waiting for 38 s, which excluded 39 of 40 new members at a handover and missed a deadline by 23 s.

| Option | Result |
|---|---|
| Rank by the end time at the full rate | The review measured that 13 targets stay excluded |
| Rank by the end time at one member's share | Passes the review's five tests. By argument, not run: small requests can age the large ones for 120 s, and then all of them pass a probe |
| One queue for probes and one for the rest, each paced alone | Chosen. A probe waits for at most one probe of each other member, whatever was queued or used before |

Probes do not wait for the history backlog, although they are charged to it: each would otherwise wait 125 ms behind a bulk response, or 5 s in all.
They are served in order of arrival, because a member that has just caught up has the highest use. A probe that asks for reveals is a bulk request.
The cost is a second 1 MiB/s during a round. In the review's attack the target now stores the round 554 ms after the first node, against 341 ms without the requests.

The client's backoff had no test, and could be removed unnoticed. It stays, because a slow link needs it for large responses. Its test also shows that false claims cannot start it.

## Catch-up during a stalled round

On 168 machines at a 3 s period, two wiped members needed 9 to 13 s for 117 rounds while a round was stalled. `TestCatchUpDuringAStalledRound`
(`-long`; 120 members, 400 pairs, five regions, 100 Mbit/s) restarts one member in each region 120 rounds behind. Times are simulated, from the restart.
Copies are the rounds that honest members send, divided by the rounds needed.

| 34 faulty members | Before | Transcripts limited | Also a fast peer is asked again |
|---|---|---|---|
| Answer everything | 9.0 to 9.7 s | 0.7 to 1.2 s, 0.7 copies | 0.37 s, 1.0 copies |
| Answer nothing | 1.3 to 1.4 s | The same, 11 copies | 0.37 s, 1.2 copies |
| Answer only probes | 1.5 to 1.8 s | The same, 12 copies | 0.37 s, 1.2 copies |
| The same, and the first request is lost | Not run | 1.8 to 1.9 s, 13 copies | 0.6 to 1.7 s, 7 copies |

The test keeps the first and the last row. In the 0.37 s runs the result is the same whatever the faulty members do, probably because a near honest peer connects first.

- The slow case was the one without lost replies. A transcript exceeds the 64 KiB of a response during a round, so each of the last 64 rounds cost a round trip
  to a random peer. Such a server now omits the transcripts, except for the last 4 rounds. The member never gets the omitted ones, as after probing.
- The guess that probing is slow was wrong in the simulator: the nearest of 40 replies arrives within milliseconds. But it multiplies the traffic, and the
  machines were short of CPU time for the network. Their logs do not show which cause dominated, so both are fixed.
- A peer that delivers 16 new rounds per T is asked again. While probing, the peer that answered first also gets a bulk request (a trial), at most once per timeout.
  No timeout waits for a trial, so ignoring it delays nothing. A faulty peer can keep the requests only at 16 rounds per T, and can omit their transcripts.
- A probe that is answered with two rounds no longer ends probing. A faulty member could force a timeout for every two rounds that way.
- Rejected by argument: always asking the nearest peer, since a faulty one could then send one round per timeout; and several open requests, which need a buffer of unverified rounds.
