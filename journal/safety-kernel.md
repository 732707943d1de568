# A safety kernel, with locks and a recovery without timeout

## Problem

A review of df30b80 halted the chain with one faulty member, forked it with a lost disk, and chose whose reveals count. Almost all of it came from
`replica`, where seven safety mechanisms shared three structs with 34 heuristics.

The plan was to fix the faults, extract packages with identical simulator digests, and then redesign waiting and leaders. I wrote the target layout
directly instead, behind the unchanged `Machine` interface: nearly every extracted line would have been replaced in the third step. **So no digest was
compared.** The evidence is the black-box suite, the review's failing tests, the search, the model and the mutants.

## Locks instead of a chain of nullifications

Simplex justifies a proposal by the nullifications of all earlier views, so a reply grew with the outage, and closed the connection after 330 views.

| Option | Verdict |
|---|---|
| Send the chain in pages of 16 | Not built. Replies are bounded, but memory and the time to rejoin are not |
| Tendermint's locks | Not built. A member can lock while the others nullify that view, so faulty members could fail every honest leader once |
| A lock that its view's nullification releases | Built. State is the highest notarization, the lock and 5 views |

Old logs needed one more rule: protocol 1 could finalize an earlier view after a later one, so locks are restored in any order.
I first kept only the highest notarization. The search found that a member then refuses a late fast finality, and waits 1 s for a retransmission.

## The timestamp

The suggested fix capped `timestamp_ms` in the header. That changes the hash of a block: a frozen set in an old log would not rebuild, and released auditors
would reject new rounds. Capping each honest `sampled_at_ms` caps the median, with no change of format. The cost is that a late sample no longer shows in a reveal.

## Lost disks

The old handshake counted the member itself and needed only W/3 of intact logs. The bound needs a quorum of intact answers, which costs nothing: such a
member cannot vote until that quorum has decided two heights. Own votes that peers return are no longer adopted; they only prove the loss.
The bound does not cross a handover, because faulty members can hide the handover from the old committee. A review found the same hole after a crash between
storing the round and resetting the log.

## Ticks

A tick is now a current reading. An echo that followed the faulty ticks down would let them flood an honest member's connections, so an own tick drops only when it is implausible.

## What two reviews and the search found in the new code

None was a fork that could be reproduced.

| Fault | Fix |
|---|---|
| 78 descriptions of one seal cost 515 ms of signature checks before the reveal | Hash first, verify once per seal |
| Pulses spread by two delays, not one, so selective ticks excluded distant members | Sample at most one lead after the echo. A grace of 3T/2 would have cost 135 ms in every round with a pause |
| A frozen set larger than one offer never reached a leader: a halt | The leader requests the rest |
| Requests for old reveals and documents filled a 100 Mbit/s uplink before the reveal | Serve them between rounds only |
| After a 2 s stall only faulty members had announced in time, and led 32 views | Promptness chooses only the first two leaders |
| Every leader attached 8 MB again: 8 failed views at 100 Mbit/s | 512 KiB after view 1 |
| A member 250 ms from a local quorum was sealed and never counted | The grace covers the round trip to a missing member, up to 330 ms |
| Two slow members gave `no_price` for ever: a hopeless reveal was not awaited, so the header marked no abstainer | Count unsealed weight as still possible |
| A paused member forwarded 271 certificates at once | Keep those of the window |

Left: replies of several kinds can still add up to about 240 ms on a 100 Mbit/s uplink, by arithmetic. One byte budget for all peers would let faulty members starve honest requests.

## Moving the boundary

A review of 0fe89c5 removed six guards in `replica` with the whole suite passing. Committing, revealing, freezing, replay and the recovery answers lay beside the
clock, outside the import test and the mutation check. They are now package `signing`. Two of the guards were calls that a caller could omit: the
constructors now replay the log and check earlier answers, and only `ExtendChain`, which shows each round to the recovery, moves the tip.
The digests of 600 seeds, and the traces of 200 of them, were identical after the move and the unfolding.

The mutation check used to run the simulator's suite for each mutant that the unit tests missed. With unit tests alone it has about 1,020 mutants and takes 630 CPU-seconds.
53 more then survived, 26 of them in the verification of synced rounds, which had two tests. One was a real gap in `signing`: without the check for a seal height, a peer
could return a member's own reveal as a lost commit, and stop it from voting.
