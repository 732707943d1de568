# CO1241: a non-member's backfill request replaced its catch-up request

- **State:** fixed
- **Found by:** a model that [tested the core](../test-of-the-core-at-c5555e60.md#leads), as a lead
- **Test:** `TestBackfillDoesNotReplaceTheCatchUpOfANonMember` (`internal/node`)

**Symptom.** Twice in one run, a standby fetched no round for 6 to 10 s after a restart of the chain. The test shows the lost request. No run on real processes has confirmed that it caused those two stalls.

**Cause.** The scheduler of the uplink keeps a peer's catch-up apart from its backfill, but the queue before the disk did so only for members. A non-member lost its first request if both were waiting there.
It then did not ask that peer again for 8 s. After a restart, the search for the base's certificate sends backfill requests to up to 8 peers at once.

**Fix.** One rule holds for all peers. The queue has room for three jobs of each of the 256 non-members: a catch-up, a backfill and a lag proof.

**Cost.** A flood of non-members can queue 768 requests of at most 256 bytes instead of 256. They still alternate with those of the mesh.
