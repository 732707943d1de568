# CO750: empty validators jumped over the whole history of their gateway

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`), `TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps` (`internal/protocol/replica`)

**How it showed.** After a committee change, four validators with `peer.gateways` started with empty disks. They answered `pruned` for every earlier round, for good. No release had this bug.

**Cause.** The first version of [the discovery](../discovery.md) fetched the handovers first, and then jumped to the newest round. A store never fetches the rounds before its first.

**Fix.** An empty store takes a gateway's oldest round. It also accepts no jump in its first 2 s, so that a source with round 1 answers before one that has started from a checkpoint.

**Cost.** An empty validator whose peers all lack round 1 starts up to 2 s later.
