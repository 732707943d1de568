# SE33: a node that restarts in a halt refuses stored ranges by time

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSyncingNodeDeniesNothing` (`internal/api`)

`restart_in_halt_refuses_time_range` showed a regression of the fix for SE27, which refused every range that was not final. Only a `from_ms` after the newest stored round can select a wrong round, so only that is refused.
