# Catch-up without any particular round (RV1, OP612, OP603, CO313, KN6, HI601b, CL602)

**Problem.** Checkpoints, retentions and lost disks let a peer lack any round but its newest. Each step of the catch-up still needed a particular one:
the next round, round 1, the round of a handover, or the two rounds around a restart. [Continuing without a link](unlinked-rounds.md) had removed only the first.

**Rule.** A validator needs only a peer's newest round, the handovers and the committees. All three are kept forever, or fetched again.

| Step | It needed | Now |
|---|---|---|
| A jump over more handovers than fit into a response | The round of the first handover that did not fit | A response can hold only handovers and one later header. The next request continues after them |
| The start of an empty validator | Round 1 | A jump to the peer's oldest round |
| The start at a checkpoint | That round or its child | After 3 s, a source's oldest round, through the handovers |
| Leaving a dropped branch | The base and the first round of the restart | The peer answers that it lacks them. The node names its tip, and jumps to the peer's newest round, at any height |
| Following a restart whose base the node has pruned | Round 1, under the keys of the genesis committee | A jump to the base |
| `/v1/handovers` | The handover's round, unless it preceded every stored one | The store's copy of the header |
| `/v1/restarts` | The first round of the restart, and its parent | A copy of the first header, which is saved before pruning, and backfilled in each gap |

## Options

| Option | Result |
|---|---|
| Keep each restart's base and first header, and prove restarts from those | Not built for validators. It fails once every disk has lost a restart, which was the open rest of CO313, and the API of a pruned upstream has no base. The jump covers both |
| An empty validator jumps to the newest round | Not built. A store never fetches the rounds before its first, so one disk would hold the whole history |
| Keep the verified handovers for each peer | Not built. 256 non-members could each make the node hold every committee. One shared list needs a later header behind each handover, or a faulty sole holder could lead it past every honest tip |
| Ask again after an empty answer only after 8 s | That exceeded the stall timeout of 5 s, so a restart dropped the rounds first. The fallback request now follows at once |

## Arguments

**Agreement.** The committee of the tip, or a successor by verified handovers, has certified each target. A target can have a lower height only if its incarnation is above the tip's round.
The stored rounds from its height on are then proven orphans. The round below them is truncated too, because a gap needs one round, and the backfill returns it if it is the parent.

**Progress.** An honest peer in a higher incarnation either proves the restart or says that it lacks it. Requests rotate through all of them, so either a proof arrives or a quorum lacks it.

**A faulty member** can say that it lacks the restart, which counts toward a quorum like its claim to lack a round. It can repeat known handovers, which costs one request in 8 s.
A source of restarts can omit one from its list, because no header names the incarnation of its parent. Four sources are therefore asked, and their verified headers are merged.

## Checks

The review's four reproductions of RV1 pass on real stores with a retention of an hour. From seed 2³² on, the simulator adds retentions of 1 to 4 rounds to its rollbacks, lost logs, handovers and faulty members.
A retention of 1 round stands for a start from a checkpoint, but the simulator does not model the checkpoint file.

Of the first 4,700 such seeds, seven showed two defects of the simulator's own disk, and none a fork, a loss or a halt.
At a period of 1 s, 3 of 700 failed the check of inclusion: a returning node rejoined seconds late, because it first needed a quorum's answers that they lack its next round. All three pass with a retention of 32 rounds, and the shortest real one is an hour.
So the seeds with a retention and overlapping rounds require only progress.

## What remains

These are listed as CO313. All need lost disks beyond the budget, or a short retention on every upstream.

- A gateway [now jumps across a restart too](bugs/CO313c-gateway-stays-on-a-dropped-branch.md), even if it [keeps no stored round](bugs/CO313d-gateway-keeps-no-stored-round.md).
- By reading: if a further restart drops the very round to which a validator has jumped across an incarnation, its hidden older rounds become orphans.
- By reading: a crash between a truncation of all stored rounds and the jump leaves an empty store, which needs a checkpoint on a network that is over 14 days old.
- By reading: a gateway whose rounds end below [a checkpoint that its upstreams lack](bugs/CO1271-store-below-a-pruned-checkpoint.md) waits if a restart lies in between, and no upstream has the hashes.

None of these deletes a round or serves a wrong value. Orphans keep their transcripts, and leave the list once the node has them in its chain again.

**A failed attempt.** [A variant](variants/truncate-to-an-unlinked-round.patch) truncates to the newest hidden round instead of to an empty store, which would cover the two cases of validators.
The store trusts its newest round, and links the others from there. So after a crash before the jump, it served all five hidden rounds of the test, of which the first restart had dropped two.
That is a wrong answer in place of a missing one. A safe fix needs the truncation and the jump as one atomic write of the store, which was not built.
