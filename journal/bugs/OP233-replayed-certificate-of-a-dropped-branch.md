# OP233: a replayed certificate of a dropped branch halts the chain

- **State:** fixed. Every signature binds its incarnation, so a certificate of a dropped branch has no effect.
- **Found by:** an independent tester (a model), as a lead. It was shown only in virtual time.
- **Test:** `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** Three of four members lost two rounds, overrode, and published one. The fourth sent the finalization of the second dropped seal to one member, and no further round was stored.

**Cause.** A vote signs a height and a block hash. Only the block names the parent, and no member can build it on the new branch, so nothing false is stored.

**Why it is open.** No fix was built. A member cannot tell this certificate from one whose block a silent member holds, so discarding it could fork the chain.
Votes for a seal would have to sign the parent, which needs a new protocol version and a migration of logged votes.
