# Replaced tests: readers

| Test | Why it was wrong | Its replacement |
|---|---|---|
| "the engine starts without a checkpoint, and no unlisted or unpriced pair shields an account" (`sdk/typescript/test/live/readme.test.ts`) | It required a liquidation on collateral that had never had a bound, which is SO601 | The same run with a pair that is delisted, before and after a restart. `readme-engine.test.ts` covers a pair that has lost its price. No test has one that was never listed or never priced |
| `TestCrashLiquidatesOnlyInAFreshPricedRound` (`examples/liquidator`) | It required the engine to ignore the bound of a round that it had skipped | The round without a price now precedes the stale crash. Every step and expected line remains |
| `TestIdleClientSavesItsCheckpointWithinAMinute` (`client`) | It required the file to lack a returned round, which is CL611 | `TestCheckpointIsSavedBeforeItsRoundIsReturned`, and `TestIdleClientRepeatsAFailedWriteWithinAMinute` for the timer |
| `TestFailedPeriodicCheckpointWriteDoesNotStopReads` (`client`) | It required that no read waits for a write, which the fix of CL611 costs | The same fault. The first read waits exactly 250 ms, and later ones not at all |
| `TestSharedCheckpointFileKeepsATruncation` (`client`) | It required a read of history to succeed in the process that has just found the truncation | That read must fail with it. The check of the file remains |
| `TestReadingAheadCrossesAHaltAndLeavesNoHoleAtTheLatestRound` (`client`), and "reading ahead crosses a halt ..." (`series.test.ts`) | They required a silently short list, which is CL606 | The same endpoint gives an error, and the whole list beside an honest one |
| Three other tests of `series.test.ts` | Their mocks omitted `reaches_end`, or served rounds after their latest one, as no node does | The mocks are corrected, and the assertions remain |
| "the requests that one stream event causes ...", "a slow endpoint holds back ..." (`isolation.test.ts`) | Their margins were below the time of a few pairings on a loaded core (RV11) | The first has five times its delays. The second has a timeout of 5 s, and a second request that never ends |
| `TestUncertifiedBaseIsUnknownUntilItsCertificateArrives`, and the model's last prices, times and candles (`internal/store`) | They required `unknown` for a last price at an uncertified base (CL605), and from 1 ms after a base (CL609), and a complete candle around one (HI603) | They require the parent's last price and an incomplete candle, and check the times on both sides of one period |
| `TestOnlyARestartBeforeTheCheckpointIsATruncation` (`chain/trust`) | It required a truncation for a certified rival of the checkpoint's parent, which is KN10 | That case requires the fork alarm |
| `TestReadersReportStaleValuesAndOtherNetworks` (`internal/cli`) | It required status 0 from `oracle watch --count 1` for a stale latest round, unlike every other command | The same output, and the error |
