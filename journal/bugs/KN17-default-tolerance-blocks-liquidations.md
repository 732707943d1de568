# KN17: An adapter with the default tolerance reverted throughout a crash

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`)

**Symptom.** Spreads above 50 bps blocked a lending protocol's liquidations.

**Cause.** The adapter and the relayer took the default of a firm price.

**Fix.** Both default to 1,000 bps, which is near a liquidation bonus. The relayer's part is [PU2](PU2-fee-cap-at-limit.md).

**Cost.** With the default, an adapter serves an estimate whose bounds are up to 10% away.
