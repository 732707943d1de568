# CL44: No command completed a slow fork check

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandWaitsForASlowForkCheck`, `TestPriceThatBecomesStaleDuringTheForkChecksIsReportedAsStale` (`internal/cli`), `TestCompleteForkChecksReportsAFork` (`client`)

**Symptom.** At a latency of 0.6 s, 15 of 15 runs printed the other branch's price (`sdk/commands_never_complete_fork_check`).

**Cause.** The check needed two requests, and each process canceled it after 1 s.

**Fix.** Commands call the new `Client.CompleteForkChecks`.

**What failed.** Waiting in `Close` broke two existing tests, so `Close` is unchanged.

**Cost.** An endpoint that serves the latest round and stalls history delays a command by up to `--timeout`, unless it attaches the checkpoint's round (KE15).

**A lead that was ruled out.** A command does not print a price as fresh that has become stale during this wait, because it checks the age again. A program that calls the method must do so too, as the manual now says.
