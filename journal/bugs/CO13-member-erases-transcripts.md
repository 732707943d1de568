# CO13: a faulty member kept every honest node from storing a transcript

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`), `TestTranscriptOfACertifiedRoundNeedsItsSealAndCountedReveals` (`internal/protocol/pool`)

**How it showed.** `core/member_erases_all_transcripts`: a member claimed a false height, and answered the open sync requests with the new round and no transcript.

**Cause.** A synced round took its transcript only from the response.

**Fix.** The member builds it from its own seal and reveals. Every honest signer holds them, unless it has lost its log.

**Cost.** None.
