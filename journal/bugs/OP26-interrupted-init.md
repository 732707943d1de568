# OP26: a failed `init` could not be repeated, and `init` overwrote `member.json`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestInterruptedCreateCanBeRepeated` (`internal/home`), `TestFailedCreateLeavesNoKey` (`internal/home`), `TestCreateOverwritesNoFile` (`internal/home`)

**How it showed.** `operator/init_overwrites_files`; an earlier tester saw it in 22 of 40 kills.

**Cause.** The key was written first, and only the key and the configuration were checked.

**Fix.** The key is written last, so no repetition ever deletes one. A repetition replaces only the unused log and its member record. Every other existing file must already have the expected content.

**Cost.** An interrupted `init` that has written its configuration must be repeated with the same flags.
