# SE32: after a backup was copied back, a relisted pair had an older last price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLastPriceOfARelistedPairIsNotTakenFromBeforeTheCheckpoint` (`internal/store`)

`operator/last_price_skips_relisting`: round 6 instead of round 15. The fix of OP24 introduced it, and no release has it.

**Cause.** "No price since the listing" was read as "no price since the checkpoint". The author had seen that case, and wrongly judged it
negligible.

**Fix.** The search passes the checkpoint only if every committee back to it lists the pair.
