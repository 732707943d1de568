# EV600: The price of a handover round never reached the chain

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestLastRoundOfATermIsStoredAfterItsHandover` (`relay/internal/contract`), `TestPriceOfAHandoverRoundIsRelayed` (`relay/internal/relayer`)

**Symptom.** Without any fault, the adapter returned 105,944 for 74,140 during a whole period, and `provePrice` with the latest update reverted (`contracts/handover_round_is_never_stored`).

**Cause.** The verifier checked every header against the active committee, and the relayer submitted the handover before its prices. A verifier that was deployed in a handover round had the same defect.

**Fix.** The verifier keeps the hash of the certified header that names its committee, and accepts that header without a signature. The relayer also sends the update first, which ends the term as well, and which helps version 1.

**Cost.** 5,029 gas per handover, and 45 per update.
