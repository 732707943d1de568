# Replaced tests: readers

| Test | Why it was wrong | Its replacement |
|---|---|---|
| "the engine starts without a checkpoint, and no unlisted or unpriced pair shields an account" (`sdk/typescript/test/live/readme.test.ts`) | It required a liquidation on collateral that had never had a bound, which is SO601 | The same run with a pair that is delisted, before and after a restart. `readme-engine.test.ts` covers unpriced pairs |
| `TestCrashLiquidatesOnlyInAFreshPricedRound` (`examples/liquidator`) | It required the engine to ignore the bound of a round that it had skipped | The round without a price now precedes the stale crash. Every step and expected line remains |
