# OP125: the override accepted a gateway that hung in the write of a committee

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedWhileAURLIsWritingACommittee` (`internal/home/restore`), `TestCommitteeWriteIsReportedUntilItReturns` (`internal/store`)

**How it showed.** `votes/override_accepts_gateway_hung_in_committee`: a gateway's disk hung in the write of a pending committee, with later rounds in its stream buffers. The override accepted its URL, and the chain forked when the disk resumed.

**Cause.** The fix of [OP101](OP101-override-accepts-hung-gateway.md) saw only blocked writes of rounds.

**Fix.** The status has `is_writing_committee`, which refuses the override.

**Cost.** One optional field in `/v1/status`.
