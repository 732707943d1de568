# KP20: a power loss took a certified round's transcript

- **State:** fixed
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestRoundIsNotStoredBeforeItsTranscript` (`internal/node`), `TestVoterKeepsTheTranscriptOfASyncedRound` (`internal/protocol/scenarios/recovery`)

**How it showed.** In the check of 751c2ed, round 161 had no transcript after a power loss.

**Cause.** Transcripts were synced up to 5 s after their round, and a voter that got its round by sync discarded its reveals.

**Fix and cost.** Those of [HI1](HI1-transcript-lost-after-kill.md) and [CO13](CO13-member-erases-transcripts.md). No power loss was repeated on machines.
A validator still backfills no transcript of a round in which it took no part.
