# SO18: excluding a pair and including it again erases its history

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestJumpIsRememberedWhileItsPairIsNotPlanned` (`internal/feed`)

`sources/policy_reload_erases_jump_history` certified 3 for 300. A new plan deleted the streamed quotes that it omitted, and with them a disputed jump.

The same mistake was in two more places: `quotes.bin` held only planned quotes, and a poll deleted an unplanned symbol that one response omitted. A quote that any plan has used is now kept and saved, and its next message follows a gap.

Cost: the history of a removed pair stays in memory and in `quotes.bin` until the first change of plan after 30 days.
