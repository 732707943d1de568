# OP251: an upgrade that rewrites `key.json` halts while a member is silent

- **State:** fixed. The times of `key.json` no longer matter.
- **Found by:** an independent tester (a model)
- **Test:** `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`), `TestUpgradeWithAQuorumThatNeedsAValidatorFromACheckpoint` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it shows.** `upgrade_with_rewritten_key`: one of four members was down, and two upgraded with `key.json` rewritten to the same bytes. The chain halted in 2 of 2 runs, and resumed 20 s after a declaration. `wait_reason` names an old backup, not the key file.

**Cause.** The fix of [OP234](OP234-key-restored-into-a-legacy-home.md). A log of 4f00945 names no key, so a rewritten key file cannot be told from a replaced one.

**Why it stays.** Undoing that fix would replace this halt, which operators can end, with a possible fork.
