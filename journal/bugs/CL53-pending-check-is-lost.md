# CL53: A pending fork check was lost without an answer of the right endpoint

- **State:** fixed
- **Found by:** an independent tester (a model). The report and the script were lost, so the bug was inferred from an unfinished fix, and which of CL50 to CL53 it was is a guess. The third cause is from a review (a model).
- **Test:** `TestEndpointOfTheEarlierBranchConfirmsNoPendingCheck`, `TestSaveWithAFullListKeepsTheChecksOfAnotherProcess` (`client`); "an endpoint of the earlier branch ...", "a header does not become the newest ..." (`sdk/typescript/test/hidden-branches.test.ts`)

**Causes and fixes.** Each left a checkpoint on the other branch, with nothing that could raise the alarm. They were reproduced only in the tests.
- Any endpoint that showed the old header confirmed its check, also one of the branch that the checkpoint had left. It must now have shown a later checkpoint too.
- A Go process with 1,024 checks dropped those of another process when it saved. It now keeps them in the file.
- With a full list, TypeScript advanced its newest header before it failed to postpone the check of a concurrent read's. It now fails first.
