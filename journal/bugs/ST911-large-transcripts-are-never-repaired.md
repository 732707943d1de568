# ST911: no peer supplied a large transcript for a repair

- **State:** fixed. No release has it.
- **Found by:** [a review](../review-time-budget.md) (a model)
- **Test:** `TestRepairGetsATranscriptThatExceedsItsShareOfThePeriod` (`internal/protocol/blocksync`)

**Symptom.** A validator never replaced a damaged transcript, and logged `the peer does not have it` for peers that had it. At 120 members, that applied above 600 pairs at 1 s, and to 400 pairs at 500 ms.
[`transcript-repair.sh`](../scripts/transcript-repair.sh) shows it on a devnet of 4 validators with 13,000 pairs at 1 s.

**Cause.** The server omits a transcript that takes over 1/16 of a period, so that standbys and members that catch up keep pace. That limit also applied to the request of a repair, which is for the transcript alone.

**Fix.** A repair is exempt from that limit. The scheduler still charges it, as a backfill.

**What remains.** As in 0.3.0, a peer omits an older transcript while it has a round in progress. Where the rounds always overlap, a repair therefore needs several scrubs, or a gateway.
