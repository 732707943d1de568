# CL1040: iterators joined the rounds from before and after a truncation

- **State:** fixed
- **Found by:** a model, which looked for the flaw of [CL943](CL943-price-history-joins-two-branches.md) in the other reads. It was shown in unit tests, and not on real processes
- **Test:** `TestIteratorEndsAtATruncationThatIsAcknowledgedDuringItsLoop`, `TestAverageHasNoDroppedRoundAfterATruncationDuringItsRead` (`client`), "a truncation ends a running iterator ..." (`sdk/typescript/test/restarts.test.ts`)

**Symptom.** A program acknowledged a truncation while one of its loops read a history or candles. In both SDKs, the loop then got dropped rounds from the pages that had been read ahead, without an error.
A Go average failed with `ErrUnverifiable`, and blamed an honest endpoint. TypeScript's averages were right.

**Cause.** Each page checked only for a truncation that was not acknowledged, and only when it was requested.

**Fix.** An iterator compares the client's proven truncations with those at its start, before each item and at its end. It ends with the truncation's error, because it cannot take back what it has yielded.
A Go read that returns one value starts again instead: `GetPriceHistory`, both averages and `ExportBundle`.

**Cost.** A truncation also ends an iterator whose range precedes it.
