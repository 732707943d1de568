# SO51: a move that only a standby poll saw is forgotten

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestMoveThatOnlyAStandbyPollSawSupersedesFrozenBooks` (`internal/feed`)

A regression of CO17. A vendor showed 80 in the middle of a period and then omitted the symbol, and two frozen books set 100. Standby responses now enter the history, but only the planned polls date them: exact dates lengthen the learned timeouts. A vendor that fails instead did not show the bug, because its last standby response was still applied. The tester's script was lost, so only the test was rerun.
