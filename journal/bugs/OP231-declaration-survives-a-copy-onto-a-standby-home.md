# OP231: a backup on an older standby home inherited the declaration of a move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCopyOverAnOlderLogInheritsNoDeclaration` (`internal/store/wal`)

**How it showed.** `declaration_survives_copy_onto_standby`: three members backed up their homes between a declaration and its start. They restored them with `cp -a` onto standby homes, and forked the chain.

**Cause.** The declaration was compared only with the watermark's birth time. The copy overwrote the standby's older watermark in place.

**Fix.** It is also compared with the birth time of `wal/moved` itself. The tester's script passes. The limits of [OP131](OP131-move-declaration-survives-a-stop.md) apply.

**Cost.** A declaration whose file is created over a second after the time in it may be ignored, and must then be repeated.
