# KE16: an override can drop a certified round

- **State:** fixed. The override is deleted. A round that no reachable node holds becomes `unknown`, and its holder keeps it as an orphan and rejoins.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestHolderOfDroppedRoundsTruncatesAndRejoins`, `TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts` (`internal/protocol/scenarios/recovery`)

The notes below predate [the fence and restarts](../restarts.md).

**How it showed.** `TestOverrideReplacesALostNewestRound` followed the manual, and forked from a running gateway.

**Cause.** The command compared only the operator's number with the own store.

**Fix.** It asks each `--url`, and reads the checkpoint. The started node waits for every member, and any later round ends the override.
A validator's `--trust-expired-checkpoint` ends with its first current round. Old logs are [KP3](KP3-old-copy-of-the-log.md).

**A hung disk hid a round from `--url`.** On real processes, strace delayed one node's write of round 4, and its status named round 3. The other validators lost their disks, restored from it
and overrode. The write then returned, and the node raised the fork alarm, as a validator and as a gateway. The status now has `unwritten_round`, which refuses the override; neither case forks.
A first version only added a `wait_reason` on validators, which the command does not read.

Two more disk faults hid a round from `--url`: [OP100](OP100-override-accepts-unreadable-url.md) and [OP101](OP101-override-accepts-hung-gateway.md).

**Why the rest cannot be fixed.** Take members A to D of equal weight, which have all stored round r and voted for r + 1.

1. All four lose their disks before any member has a quorum of those votes. The override after r must resume the network.
2. A receives the votes, stores r + 1 and serves it to one client. Its certificate reaches no other node, and all four lose their disks.

After the restore, every node has the same files in both, and gives the same answers, with all the weight answering. So no threshold of answers separates them.
A wait for every member without a timeout would help only if the holder is a validator that returns, and would make a network with one dead member unrecoverable.
The operator's `--accept-fork-after-round` already states that no such holder exists. Refusing in both executions is the halt of [KP1](KP1-lost-votes-on-a-third.md), which is the default.
`--url` is optional, because a network need not have a gateway.

**Cost.** After a refusal, the operators override again at the later round.
