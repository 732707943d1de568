# ST602: at 16,384 pairs, verified history timed out at a validator

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestHistoryPageShrinksOnceAfterATimeout`, `TestHistoryPageHasFewerRoundsWithManyPairs` (`client`), the last two tests of `sdk/typescript/test/history.test.ts`, `TestHeaderReadsDecodeNoResultsAndTheCheckFindsTheirDamage` (`internal/store`)

**Symptom.** `oracle history PAIR --from 1 --to 1000` failed after 5 s at an idle validator, as did an average.

**Cause.** Both SDKs always requested 1,000 rounds, although a node reads all pairs of each. The node decoded each whole round twice, once before the first byte.

**Fix.** A page has at most 2^20 results of all pairs. After a timeout, the SDKs ask once for an eighth of it, and keep that size for the rest of the call. The node's check before the first byte verifies the checksums, and decodes only the header.
So does every search of the store. [serving-large-rounds.md](../serving-large-rounds.md) has the numbers.

**Cost.** A read of history from endpoints that all hang fails after two timeouts instead of one. `GetRounds` returns at most one page.
