# Discovery before a restart (CO601, CO602, CO609, OP122, OP603, OP612, KN3, HI604)

**Problem.** A quorum on old disks cannot tell a rollback from a power loss. It restarted at once, or after 2 s, and asked only connected members of its own committee for their next round.
Independent testers (models) forked the chain in four ways beside a running node that knew of the handover. [The protocol](../docs/internals/protocol.md#discovery) has the rules and their arguments.

## Options

The first six were tried or argued on a prototype.

| Option | Result |
|---|---|
| Count the wait from the start, or from the first quorum | Forks if the quorum is cut and reconnects |
| No restart while any newer round is proven | Halts if the holder has a gap that nobody can fill (simulator seed 513) |
| No restart after any verified handover | A faulty sole holder of the tip's child shows only its header, and halts the chain |
| Wait until each dial has answered or failed | A refusal is instant, although the holder boots a second later |
| Wait only after an epoch boundary | The handover is the round before the boundary |
| Outwait the old redial | It took up to 7.5 s, and the wait ignored peers outside the mesh |
| Run `oracle restore` from the gateways at each start | Not built. A hung gateway would delay every rolling restart, the fetched rounds would lack transcripts, and a gateway that becomes reachable later would not be asked |
| Let gateways push a proof to their upstreams | Not built. It needs no setting, but adds a write request to a public, cacheable API, and only the rounds themselves prevent a truncation |
| Dial every saved address for good | Not built. A snapshot whose committee retired 14 days ago cannot start, so later dials help nobody |
| Lag proofs from every peer, the rounds of configured gateways, and 3 s from the last quorum | Chosen |

## Added to the prototype

- **Gateways.** The node turns a gateway's HTTP answers into a sync response, so the replica verifies both with the same code. The backfill asks the gateways too, since they may alone hold the rounds of a jump.
- **A stored proof.** A proven handover is saved in `handover-proof.bin`. Otherwise a second start, after the witness has gone, would fork.
- **A relayed proof.** If only one of four old members reaches the witness, the other three are a quorum. So a member announces its proof, and they fetch it.
- **No vote after a late proof.** The prototype only refused to enter.
- **Freshness.** A node is recovered once the discovery has ended. Members of W/3 that have passed their fences end it at once, so an ordinary start costs nothing.
- **No search on the protocol loop.** A lag proof can need a search of the stored rounds, so it is a job like a sync response. Otherwise 256 non-members could delay votes.
- **2 s beside a current third.** With 3 s, the failover of a needed member missed 4 rounds of 1 s instead of 3 (`TestFailoverAtEveryRequestOfARound`). Members of W/3 that have passed their fences hold a ballot of every certified round, so the earlier wait of 2 s stays there.
- **The status** names the proven round in `wait_reason`.

## Cost

These are the seconds from the start of four real validators to their first round, after a power loss. The round trip is 100 ms, and they start 0.7 s before a due time. Each row has 2 or 3 trials.

| Case | Period | Before | Now | More rounds lost |
|---|--:|--:|--:|--:|
| All present, no handover possible | 1 s | 1.2 to 1.4 | 1.2 to 1.3 | 0 |
| A handover possible | 1 s | 1.2 | 4.0 to 4.1 | 3 |
| One member absent | 1 s | 2.8 to 3.0 | 4.0 to 4.2 | 3 |
| One member absent | 30 s | 2.8 | 4.3 | 0 |

Three tests allowed no such wait, and were [replaced](replaced-tests-discovery.md).

## What stays an assumption

Old disks still fork or truncate if every node that knows better is down or cut off during the 3 s, or if neither side has the other's address. Every input then equals that of a power loss. In detail:

- A gateway counts only if it is in `peer.gateways`.
- A partition that is too short to close a connection does not start the wait again.
- The wait is skipped if all members and gateways have answered and no handover was possible. An observer that alone holds later rounds of the same committee is then heard only if it is already connected.
- That skip is unsound for snapshots of a branch that an earlier rollback has dropped, if they are the only reachable disks.
