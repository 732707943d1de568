# OP204: the override accepted a validator that hung in a write of its log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedWhileAURLHangsInAWriteOfItsLog` (`internal/node`)

**How it showed.** `override_accepts_validator_hung_in_log`: a validator with a frozen disk had the votes of later rounds queued, and passed as a `--url` without a later round.

**Cause.** The status showed unfinished writes of rounds and committees only, as fixed in [OP101](OP101-override-accepts-hung-gateway.md) and OP125.

**Fix.** After 2 s in a write of the log, `wait_reason` says so, and the override refuses that URL. The tester's script was not kept, so only the test has run the fix.

**Cost.** The operators must repair that disk, or omit its URL.
