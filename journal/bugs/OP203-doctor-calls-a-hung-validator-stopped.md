# OP203: doctor called a hung validator stopped

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHungValidatorIsNotCalledStopped` (`internal/cli/doctor`)

**How it showed.** `doctor_calls_hung_validator_stopped`: with a frozen data volume, `oracle doctor` reported "not running or not answering".

**Cause.** The admin socket's status needs the protocol loop, and every failure of that request counted as a stopped node.

**Fix.** A timeout shows that a process listens there, so the finding says that it runs, and names a pause, overload or the disk. The tester's script passes.

**Cost.** None.
