# CL26: Text output that could not be written gave status 0

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFailedOutputFailsTheCommand` (`internal/cli`)

**Symptom.** `price`, `rate` and `average` succeeded on a full disk (`clients/failed_output_exits_with_zero`).

**Cause.** They ignored the error of the write, as did `checkpoint` and `export`.

**Fix.** All return it. The test covers every read command.
