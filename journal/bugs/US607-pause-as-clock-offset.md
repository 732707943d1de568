# US607: a pause was reported as a wrong clock

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestPauseIsNoClockOffset` (`internal/protocol/replica`)

**Symptom.** In 0.3.0, a pause of 3 s across the sample gave an offset of 2.4 s.

**Cause.** The offset came from statuses that had waited in their sockets.

**Fix.** [The clock requests](../pacing-clock.md) had already fixed it: a status that shows a lag causes a request, whose answer replaces the reading. The tester's script gives under 1 ms. I wrote a second fix, found that the test passed without it, and removed it.
