# KN13: an endpoint can hide a verified candle's true extremes and gaps

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Symptom.** The four prices of a verified candle are firm prices of its interval. Only the endpoint claims that they are the first, highest, lowest and last ones. Errors, `stale`, the status and statistics are unsigned too.

**Fix to try.** An option that verifies the extremes with `ReadPriceHistory`, which reads every round of the range. It was not built, and a caller can do the same.
