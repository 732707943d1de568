# ST940: a stream that waited during a truncation sent a round of the new branch

- **State:** fixed
- **Found by:** an independent tester (a model), in a [review](../review-serving-large-rounds.md)
- **Test:** `TestStreamThatWaitsDuringATruncationSendsNoRoundOfTheNewBranch` (`internal/api`)

**Symptom.** At a gateway whose slots for history were all in use, one stream sent the dropped round 28, and then round 129, whose parent was round 8.
[Two runs](../scripts/review-serving-large-rounds/stream_continues_after_truncation.py) had 18 and 20 such streams, and a run before the shared reads had 16. A run without a truncation had none, and so had one with the fix.
The event named its true parent, so a client that checks `previous_round` could notice it.

**Cause.** The stream compared the store's revision before it waited for its slot and its read.

**Fix.** It compares the revision after the read.
