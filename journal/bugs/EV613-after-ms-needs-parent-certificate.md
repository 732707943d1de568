# EV613: `after_ms` refused a round that `provePriceAfter` accepts

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestCalldataAfterATimeNeedsNoCertificateOfTheParent` (`internal/api`)

**Symptom.** The answer was 410 if the parent was an uncertified handover (`contracts/after_ms_refuses_provable_round`).

**Cause.** The route loaded the parent as a price, which needs its certificate.

**Fix.** Only the selected round needs one. The route also keeps repeated pairs in `pair_ids` now, as the SDKs do, because a caller indexes that list by its request.

**Cost.** None.
