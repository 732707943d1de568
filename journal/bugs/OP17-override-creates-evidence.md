# OP17: a recovery left evidence against honest members

- **State:** fixed. A member that has lost its log never signs the interrupted round again, so it leaves no evidence.
- **Found by:** an independent tester (a model)
- **Test:** `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `operator/override_creates_evidence`: `/v1/evidence` held two commits of the restored member.

**Cause.** It ignored the own commit and votes that its peers returned.

**Fix.** It verifies, adopts and logs them. A conflicting vote also makes its sender an offender only once, because each state answer repeats it, and a stalled quorum may need that member.

**What remains.** The member cannot know a commit that only a silent peer holds. The second commit is then a real equivocation.
The member cannot tell that peer from a dead one, so a wait without a timeout would make a network with one dead member unrecoverable.

**Cost.** An adopted commit has no report, so that round can wait half a period for reveals and have no prices.
