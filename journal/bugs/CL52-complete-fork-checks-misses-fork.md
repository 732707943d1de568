# CL52: `CompleteForkChecks` could return no error after a fork

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of CL50 to CL53 it was is a guess. The second cause is from a review (a model).
- **Test:** `TestCompleteForkChecksReportsAForkThatWasProvedBeforeTheCall`, `TestCompleteForkChecksIncludesInheritedChecksWithoutANewRound` (`client`); "completeForkChecks confirms ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Causes.** It returned nil for a fork that a check had proved between the read and the call, so a command printed the price with status 0.
It also asked only an endpoint that had advanced the checkpoint, so a second command within one round completed no inherited check.

**Fix.** It returns any fork, and asks each endpoint that has shown the checkpoint's header. TypeScript has the same method now. This was reproduced only in the tests.

**Cost.** The wait of CL44 also applies to a command that sees no new round.
