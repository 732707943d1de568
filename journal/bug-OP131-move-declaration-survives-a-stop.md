# OP131: the declaration of a move survived a clean stop

- **State:** partly fixed. A backup taken after a move was declared and before the node has resumed counts as declared, if it is restored without its file times.
- **Found by:** an independent tester (a model)
- **Test:** `TestCloseOfAConfirmedLogEndsTheDeclarationOfAMove`, `TestKnownCopyOfAStoppedLogInheritsItsDeclaration` (`internal/store/wal`)

**How it showed.** `votes/move_declaration_survives_stop`: three running members declared a move that was confirmed already. Copies from their next stop, restored with `cp -r`, forked after 20 s.

**Cause.** The fix of [OP120](bug-OP120-move-declaration-outlives-its-move.md) deleted `wal/moved` only at a start or a confirmation.

**Fix.** The stop of a confirmed log deletes it too. A copy taken after a crash counts as lost.

**Open.** No process runs between a declaration on a stopped node and a copy of its home. If that copy renews the file times, it has the same files as a declared move.

**Cost.** None.
