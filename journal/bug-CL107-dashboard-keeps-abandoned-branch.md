# CL107: After the fork procedure, an open dashboard showed the abandoned branch's price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the end of a fork discards ..." (`sdk/typescript/test/dashboard/health.test.ts`)

**Cause.** The page never requested a held round or the chart's points again.

**Fix.** It reloads when the node's `fork_round` clears. A tab that was hidden during the whole alarm has seen no fork, and keeps its held round until a reload.
