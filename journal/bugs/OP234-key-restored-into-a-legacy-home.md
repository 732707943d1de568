# OP234: a key that was restored into a used home of 4f00945 adopted its log

- **State:** fixed. A log that names no key is at worst an old one, which is fenced like any other.
- **Found by:** an independent tester (a model), as a lead. The tests show the log's classification; the fork was not run.
- **Test:** `TestSnapshotsOfAllHomesMakeTheLaterRoundsUnknown` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** After a replacement of `key.json`, a used log without an identity file counted as that of an upgrade. Such members wait only two periods (at least 20 s) for a silent one.

**Cause.** The check of [OP5](OP5-log-of-another-key.md) needs the key in the log, and 4f00945 wrote none.

**Fix.** Such a log is a possible backup if the key file was created or modified after the newest stored round.

**What remains.** Between rounds that log holds no signature, so only file times tell this from an upgrade. After `cp -p` over the key file only its ctime differs, as after `chmod` or `chown`.

**Cost.** If a third of the weight rewrites its key files and upgrades at once, those members wait for every other one, or for a declaration.
