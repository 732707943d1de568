# SO601: after its own restart, the documented engine liquidated a healthy account

- **State:** fixed. CL601 and US600 are the same bug
- **Found by:** three independent testers (models), with the engine of the TypeScript README
- **Test:** `TestEverySnippetOfTheManualRuns` (`examples`), `TestLastUpperBoundIncludesSkippedRounds` (`examples/liquidator/engine`), `sdk/typescript/test/live/readme-engine.test.ts`

**Symptom.** A thin pair has bounds but no firm price, and then its market closes. After a restart, the engine valued it at zero, or at twice an old firm price.

**Cause.** The rule needs the last upper bound, and the manuals read the last *firm* price for it. The same mistake needed no restart: an engine that had skipped rounds used the last bound that it had *seen*, also in `examples/liquidator`.

**Fix.** The last upper bound is now defined by the chain. An engine stores each pair's bound with the round up to which it has looked, and reads the rounds that it has missed, newest first.
Until that read has ended, or if the pair has never had an upper bound, the account stays open and the engine logs why. [The options](../liquidation-rule.md#the-last-upper-bound) are in the rule's entry.

**Cost.** One small file per round. After a gap, a pair without bounds delays a round by up to 1 s, and needs a number of requests that is logarithmic in a short gap, or one per 1,000 rounds in a long one.
