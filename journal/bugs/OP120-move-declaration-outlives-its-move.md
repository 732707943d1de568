# OP120: the declaration of a move also declared a later backup

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenOfAConfirmedLogEndsTheDeclarationOfAMove` (`internal/store/wal`)

**How it showed.** `votes/stale_move_declaration_forks`: three members declared a move that their peers had confirmed already. Later copies of those homes, restored with `cp -r`, timed out and forked.

**Cause.** The fix of [KP3](KP3-old-copy-of-the-log.md) deleted `wal/moved` only when it confirmed a log, and `cp -r` renews the file's time.

**Fix.** Every start of a confirmed log deletes the file.

**Cost.** None.
