# OP60: the initial log of 4f00945 counted as intact after the upgrade

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnusedLegacyLogIsIntactOnlyBeforeRound1` (`internal/home`)

**How it showed.** `operator/old_initial_log_counts_as_intact`: after an upgrade in place, three of four validators started without the volumes over `data/`, and certified a second chain from height 1.

**Cause.** That release's `init` wrote a log without records, which was not recognized as an initial one.

**Fix.** That of [CO51](CO51-hidden-log-counts-as-intact.md): such a log is lost once round 1 is due. The script forks before the fix, and not after it. The variant `operator/old_unused_home_copy_forks`, which unpacks unused homes, passes too.

**Rejected.** Relying on `admin/started-KEY`, which is missing if the volume is lost before the first start of the new release.

**Cost.** That of CO51.
