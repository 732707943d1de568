# OP30: a lost data volume exposed the unused log of `init`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestInitialLogThatReappearsAfterTheFirstStartIsLost` (`internal/home`)

**How it showed.** `operator/unmounted_volume_exposes_initial_log`: the volumes over `data/` were lost, and the validators certified a second chain from height 1.

**Cause.** The log under the mount point had the right key, inode and ctime, and nothing outside `data/` recorded a start.

**Fix.** The first start marks its log as used, and then creates `admin/started-KEY`. From then on an unused log is lost.

**Cost.** None. Other hidden logs are [CO51](CO51-hidden-log-counts-as-intact.md).
