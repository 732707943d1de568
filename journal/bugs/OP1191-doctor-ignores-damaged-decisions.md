# OP1191: `doctor` passed a home whose damaged `admin/proposals.json` prevents a start

- **State:** fixed
- **Found by:** a model that tested the operator's tools, by reading
- **Test:** `TestTruncatedDecisionsFailTheHome` (`internal/cli/doctor`)

**How it showed.** With a truncated `admin/proposals.json`, the check `home` passed, and the node then refused to start. The same held for a truncated `admin/revocations.json` beside a missing `proposals.json`, as after a restore.

**Cause.** The check read only `admin/approvals.json`, which was the only file of decisions in 0.3.0.

**Fix.** The check reads both files with the node's own function, which now writes nothing.
