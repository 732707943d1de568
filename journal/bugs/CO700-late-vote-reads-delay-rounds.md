# CO700: reads of late votes delayed prices

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestReadsOfManyRoundsCauseFewRequests` (`internal/latevotes/exchange`)

**Symptom.** Reading the certificates of 120 rounds at once from each of four validators raised the next round's price age from under 0.07 s to 0.57 s.

**Cause.** Each read sent a frame to the aggregators without a limit, and commits waited behind those frames at the peer's read rate.

**Fix.** A validator asks its peers for 12 rounds a second, with a burst of 24. Beyond that it serves its own sum or the stored certificate.

**Cost.** Such a round's calldata costs more gas.
