# ST854: the index of proofs never covered backfilled rounds

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead on 0.3.0
- **Test:** `TestIndexReturnsToBackfilledRoundsAndDamagedSlots` (`internal/store`)

**Symptom.** Each read of one pair in a backfilled round hashed the whole tree, which is 16 times the work. That was the whole history of a gateway that had started late.

**Cause.** `IndexProofs` took the size of the file for its progress, and skipped gaps.

**Fix.** A backfill, and each read that finds no valid slot, list the round for the next pass. The list is only in memory, so after a restart the first read of such a round is slow once.

**Cost.** A backfilled round's tree is hashed once more, in the background.
