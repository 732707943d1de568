# KN3: old disks dropped served rounds that a gateway held

- **State:** fixed
- **Found by:** a review of the known limits (a model)
- **Test:** `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`), `TestGatewayThatClaimsLaterRoundsDelaysARestartByOneStallTimeout` (`internal/protocol/replica`)

**How it showed.** A quorum started from old logs while the other members were absent. The served rounds became `unknown`, although gateways held them. The same followed an accepted loss (OP235).

**Cause.** A validator knew no gateway, and waited only for members.

**Fix.** In [the discovery](../discovery.md), a member asks the gateways in `peer.gateways`, and every peer outside the mesh. If no node that holds the rounds is reachable, every input equals that of a power loss, which the assumption about old disks states.

**Cost.** That of [the discovery](../discovery.md).
