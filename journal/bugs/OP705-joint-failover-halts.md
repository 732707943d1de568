# OP705: a joint failover to standbys halted the network

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestStandbysThatTakeOverTogetherFindEachOther` (`internal/p2p`)

**Symptom.** All active nodes were killed together. Every standby took over, and dialed the other members' old addresses for good. After staggered failovers, a returning node knew only old addresses, and never became a ready standby.

**Cause.** A standby's address was signed only at its takeover, and only a connection could deliver it.

**Options.** A standby that redirects a dial to the active node does not help if the old hosts stay down. Keeping each key's last two addresses does not know the standby before its first takeover, and would dial the former host of every member that has moved.

**Fix.** An active node sends the address of its ready standby on each connection, so the other members' standbys learn it too. A node saves it in `addresses.json`, and dials it after each failed attempt for the member's record. After a takeover, the two addresses swap. The address needs no signature, because only the member's own connection can set it, and TLS proves the key.

**Cost.** One frame per connection. If the old host drops packets, the first dial of the standby waits for the dial timeout of 1 to 3 s. While a member is down and its standby cannot take over, each attempt costs a failed handshake.
