# EV601: The relayer acknowledged a truncation for every reader of the same user

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestTruncationStopsOnlyAVerifierOfVersion1ThatHasAcceptedALostRound` (`relay/internal/relayer`)

**Symptom.** `oracle history` stopped reporting dropped rounds 3 s after a relayer had started (`contracts/relayer_acknowledges_shared_truncation`).

**Cause.** The relayer called `AcknowledgeTruncation` on the shared default checkpoint.

**Fix.** It acknowledges nothing, since latest reads work without that. A default file of its own was rejected: an upgraded relayer would have lost its root of trust.

**Cost.** None.
