# KN38: the contracts are unaudited, and parts of them are untested

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Risk.** Only models have reviewed the contracts. [Their assembly was not mutated, and the bound on a pair ID has no test](../contracts.md). Testers (models) found five bugs in the first form of version 2 and its relayer, EV750 to EV754, which are fixed.

**Fix to try.** Fuzz the assembly against the Go verifier, and get an audit.

Separately, [the deleted TypeScript tests](../replaced-tests-typescript-sdk.md) were matched to their successors by title only.
