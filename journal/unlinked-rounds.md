# Continuing without a link to the stored rounds (CO313, HI8)

**Problem.** A validator accepted a later round only with hashes that link it to its own newest one. In two cases no such hashes exist, and the chain halts if the quorum needs that validator.

- **CO313.** Its newest round lies in the gap of every honest peer. The hashes in that gap were lost with the disks of those who certified it.
- **HI8.** A restart has dropped its checkpoint's round. It lacks the base, and must not sync from an earlier round, whose keys may have leaked.

In both, it already knows a committee that has certified a later state. The link adds nothing to that authority: the same keys could extend its tip directly.
The link only says whether the *old* rounds are still in the chain. So one rule covers both: the tip may move without a link, and the store then claims no more about the old rounds than it knows.

| Option | Result |
|---|---|
| Truncate to a round that the peer can prove | Not built. It calls rounds orphans that are probably in the chain, and that only this node holds |
| Jump, and keep serving the old rounds | Not built. After a restart they can be orphans, and their stale leaves would overwrite inner hashes of the new tree |
| Jump, and always hide the old rounds | Not built. Without a restart they are provably in the chain, and the gap may never be filled |
| For HI8, empty the store and bootstrap again | Not built. A peer on the dropped branch can supply the checkpoint's round again, and the first round after the restart may need this validator |
| Accept a jump without a proof after a timeout | Not built. One faulty peer and a short partition would suffice |
| Jump, and hide the old rounds only if the incarnation differs | Chosen |

## Rules

1. A peer that answers a request without a round gets a *fallback* request next. If it still lacks that round, it answers with its newest one, at any distance of 2 rounds or more, with a proof if it has one.
2. The node verifies the handovers from its tip and the round's certificate, as for every jump. It rejects a round of an incarnation that it has left, and none passes its checkpoint.
3. It accepts a short or unproven jump only if members of quorum weight lack the next round: itself, those that have answered so, and those that claim no such height in a status that is not older than the jump's round ([CO600](review-unlinked-rounds.md#defects)). They are counted in the committee after the jump.
4. If a decided restart of the tip's committee leaves no stored round from the checkpoint on, the node truncates, and stores that restart's base in the same way.
5. A restart above the checkpoint's round, by a committee that the checkpoint does not list as retired, ends the refusal to vote below the checkpoint's height.
6. After a jump without a proof into another incarnation, the store discards its history tree. The old rounds stay on the disk, and are `missing` until fetched hashes link them or make them orphans.

Rule 3 also covers a case that nobody had listed: a gap at every honest peer with fewer than 128 rounds after it, where no jump was allowed even with a proof.
Rule 5 covers another: a validator that had the base adopted it, and then refused to vote until the new branch had reached the old height.

## Arguments

**Agreement.** The tip only moves to a header that the committee of the old tip, or a successor by verified handovers, has certified. Signing sees a new tip as after any jump or truncation, and the log and the fence apply as before.
Rule 5 lifts a refusal that protected heights of the checkpoint's own incarnation. Every signature binds its incarnation, and the lifted one is above the checkpoint's round.

**Order.** Each height has one decision per incarnation, and honest members vote only on a published parent. So a certified header, or a base, descends from every certified header of its own incarnation at a lower height.
A restart on a handover leaves the incarnation unchanged, but that handover is itself such a base. This is why rule 6 keeps the rounds of an equal incarnation. In any other case the node serves none of them.

**Progress.** Let honest members of quorum weight be connected, and one of them be ahead. If one holds the next round, the node gets it as before, because a fallback request returns a round that has arrived in the meantime.
Otherwise each either claims no such height or answers without a round. The node asks it again within 8 s, and rule 3 holds without any faulty member.
For rule 4, the signers of the restart hold its base, and a proof carries the whole base unless the node can sync to it.

**Inclusion.** No voting rule or timer changes. Requests to a peer that has never answered without a round are the same bytes as before.

| A faulty member can | Effect |
|---|---|
| Claim to lack the next round, and offer a jump | Nothing, unless honest members of over W/3 lack it too |
| Do so while those lag | A gap that the backfill closes from the holders. If a restart lies in between, the old rounds are `missing` until their hashes are fetched |
| Claim a height, and never answer | Nothing: rule 3 does not need it |
| Send a base with wrong results or a wrong certificate | The results are rejected. Without a certificate, the base waits for another peer's proof, or is stored with the restart's |

**What is given up.** A jump without a proof cannot show a fork between the old tip and the new one. That takes a third of the weight to sign twice, and the fork is reported once the first round of the gap arrives.

**What remains.** These need the loss of the same rounds on every honest disk, and then `oracle restore` or a new checkpoint:

- A gateway has no fallback. It counts no members, and no quorum waits for it.
- A validator that is on a dropped branch, if every honest disk has lost that restart too, waits until the chain has passed its height.

## Measurements

In the simulator, `TestNeededNodeContinuesAfterRoundsThatEveryDiskHasLost` halts without the rules. With real stores and connections, `TestNeededMemberContinuesAfterRoundsThatNoMemberHas` jumps 8 s after the start,
which is the time for which a peer without an answer is not asked again. That test found one defect of the first version: the API's cache kept serving a hidden round, so the jump now raises the store's revision.

The seed of CO313 no longer reached the case. The simulator's disk now keeps the handovers of a jump, as the store does.
