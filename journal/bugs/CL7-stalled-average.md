# CL7: An endpoint stalled a Go average

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestShortPagesEarnAnAverageNoLongerAttempt` (`client`)

**Symptom.** One round per page, 2 s late, made an average of 15 rounds take 69 s (`clients/endpoint_stalls_average`).

**Cause.** An attempt that timed out while the endpoint answered was repeated with twice the timeout.

**Fix.** A timeout after a short page ends that endpoint's attempts. The script now ends after 5.0 s.

**What failed.** Ending the attempt at the first short page broke the averages of an endpoint that promptly sends small pages, which `TestAverageStatesItsGaps` requires.
