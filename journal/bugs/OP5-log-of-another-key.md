# OP5: the empty log of `init` counted as intact for a restored key

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLogOfAnotherKeyIsLost` (`internal/protocol/recovery`), `TestInitialLogThatIsCopiedAfterTheLaunchIsLost` (`internal/home`)

**How it showed.** `operator/init_before_key_restore_hides_lost_votes`: after `init` and a copy of the backed-up key, all validators certified a second chain from height 1.

**Cause.** No record named the key of a log.

**Fix.** The start record has `public_key`, and `init` writes one. A log of another key is lost.

A review of the design (a model) found a variant: a backup of the whole home from before the first start holds an unused log of the right key.
An unused log that got a new inode after the sample time of round 1 is therefore lost too.

**Cost.** If a third of the homes is first copied after that time, the launch needs an override at round 0.
A log that `init` of 4f00945 or earlier wrote names no key, and still passes; see [OP234](OP234-key-restored-into-a-legacy-home.md).
