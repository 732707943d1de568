# OP250: the override accepted a validator that hung in the confirmation of its copied log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedWhileAURLHangsInTheConfirmationOfItsLog` (`internal/node`)

**How it showed.** `override_accepts_hung_confirmation`: a moved validator's disk froze while it waited for the others. They served rounds and lost their disks. It passed as a `--url`, and served heights were replaced.

**Cause.** The fix of [OP204](OP204-override-accepts-a-hung-log-write.md) timed appends and resets of the log, but not `Log.Confirm`.

**Fix.** The confirmation is timed too, and the script passes. The tester also named writes of evidence, of forks and to stderr, which can block the same loop. Those cases were not run, and are not timed.

**Cost.** As for OP204.
