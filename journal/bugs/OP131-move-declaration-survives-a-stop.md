# OP131: the declaration of a move survived a clean stop

- **State:** fixed. A move needs no declaration.
- **Found by:** an independent tester (a model)
- **Test:** `TestAQuorumMovesAfterACrashWhileTheOtherMemberIsDown` (`test/operations`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `votes/move_declaration_survives_stop`: three running members declared a move that was confirmed already. Copies from their next stop, restored with `cp -r`, forked after 20 s.

**Cause.** The fix of [OP120](OP120-move-declaration-outlives-its-move.md) deleted `wal/moved` only at a start or a confirmation.

**Fix.** The stop of a confirmed log deletes it too. A copy taken after a crash counts as lost.

No process runs between a declaration on a stopped node and a copy of its home, and `cp -r` renewed the time of the empty file. So the file now holds that time (`date +%s`), which must not precede the log's birth time.

**What remains.** Without birth times, or within the declaration's second, such a copy has the same files and times as a move that was declared just after its copy.
A backup that is restored by another copy, in any later second, is found. Refusing the same second would halt a script that copies and then declares.

**Cost.** `touch` no longer declares a move: the node keeps waiting. The release 4f00945 had no declaration.
