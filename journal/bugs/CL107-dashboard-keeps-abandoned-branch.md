# CL107: After the fork procedure, an open dashboard showed the abandoned branch's price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the end of a fork discards ...", "a tab that was hidden ..." (`sdk/typescript/test/dashboard/health.test.ts`)

**Cause.** The page never requested a held round or the chart's points again.

**Fix.** It reloads when the node's `fork_round` clears. A hidden tab may miss the whole alarm, so it requests its rounds again when it returns.
