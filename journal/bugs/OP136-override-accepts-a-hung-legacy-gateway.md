# OP136: the override accepted a hung gateway of 4f00945

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedByAURLOfAnEarlierRelease` (`internal/home/restore`)

**How it showed.** `votes/override_accepts_hung_legacy_gateway`: that gateway had later rounds queued behind a frozen disk. The override succeeded, and the chain forked.

**Cause.** The fixes of [OP101](OP101-override-accepts-hung-gateway.md) and [OP125](OP125-override-accepts-hung-committee-write.md) took absent status fields for the absence of a blocked write.

**Fix.** `/v1/status` always has `is_writing_committee`, and the override refuses a URL without it.

**Cost.** Every node named by `--url` must be upgraded before an override.
