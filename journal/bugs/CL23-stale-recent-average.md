# CL23: A recent average succeeded on a round that had become stale

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRecentAverageThatBecomesStaleDuringTheReadFails` (`client`); "a recent average that becomes stale ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** In a halt with slow ranges, it succeeded 2 s after the limit (`clients/recent_average_of_stale_round`).

**Cause.** The age was checked only before the ranges.

**Fix.** It is checked at the return. `oracle average` now also prints a stale value, marked and with status 1, as the manual says.

**Cost.** A recent average whose read outlasts the staleness limit always fails. `GetAverage` reads such a window.
