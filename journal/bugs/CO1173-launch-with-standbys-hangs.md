# CO1173: a launch hung if every session went to a member's second node

- **State:** fixed
- **Found by:** [a review](../review-failover-and-clocks.md) (a model), on real processes
- **Test:** `TestPeerThatKnowsOnlyTheAddressOfAStandbyFindsItsActiveNode` (`internal/node`), `TestActiveNodeThatAStandbyNamesMustProveTheMembersKey` (`internal/p2p`)

**Symptom.** Four members each had a signer and two nodes before the launch. The nodes whose addresses are not in the genesis file started first, and got the sessions.
With all eight nodes running, `connected_weight` was 1 everywhere, and no round was published for 45 s, in 2 of 2 runs. The network launched when one member's first node started first.

**Cause.** Every address in the genesis file leads to a standby, which has a random key, so each dial fails. Only an active node announced addresses, and nobody reached one.
No standby takes over, because no quorum answers it.

**Fix.** A standby's TLS certificate names the address of its active node, which the signer reports. A dialer that gets this certificate instead of the member's also dials that address. The reviewer's script then launches.

| Option | Result |
|---|---|
| The node with the genesis address takes over before round 1 | Not built. It compares the text of two addresses, and does not cover members that have lost their saved addresses |
| The dialer accepts the standby as a non-member | Not built. A dial would no longer pin a key |
| The certificate names the active node | Chosen. No frame changes, and the hint only adds a dial |

**Cost.** The address is unsigned, so whoever controls a member's address can have each peer dial another one, once per failed attempt. The member itself could already do so with a record.
Such a dial must prove the member's key, is never saved, and delays no other. Anyone who reaches a standby's peer port learns its active node's address, which that node's peers also tell every non-member.
