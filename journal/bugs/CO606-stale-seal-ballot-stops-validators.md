# CO606: one faulty member stopped every honest validator, and erased a transcript

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestCompleteBlockOfAStaleSealIsNoBallot` (`internal/protocol/restart`)

**How it showed.** `core/stale_seal_ballot_crashes_validators`: at a period of 1 s, a member with 30% of the weight caused a stale seal, and sent that seal's complete block as its ballot in the restart.
The restart decided a base with its parent's round number. All three honest validators replaced the transcript of that round, and exited with `round 15 at height 30 does not extend round 15 at height 28`.

**Cause.** The complete block is the only ballot that no quorum has signed: the receiver builds its header from a final seal. A seal names no parent, so its round can be one that the tip has passed.
`Chain.verifyCompleteBlock` built the header without `CheckParent`.

**Fix.** The built header must pass `CheckParent` against the tip. The script now ends with one restart, and the reveals of the served round stay readable.
[Verify before adopting](../verify-before-adopting.md) has the checks that were added behind this one.

**Cost.** None. No honest member holds such a ballot, because `CanEnterPriceHeight` refuses a stale seal.
