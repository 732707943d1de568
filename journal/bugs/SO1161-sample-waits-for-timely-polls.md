# SO1160 and SO1161: the wait of a sample delayed healthy members, and made timely vendors late

- **State:** fixed. The fix of [SC1](SC1-old-polls-in-a-fall.md) had caused both, and no release has them.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestAnnouncedSampleWaitsOnlyIfMostPollsAreDelayed`, `TestSlowTimelyPollsDelayNoSample` (`internal/feed`)

**SO1160.** Two of four vendors hung. The sample waited 600 ms for them, and the polls of the other two passed 800 ms meanwhile.

**SO1161.** From a latency of 367 ms on, the final poll starts 750 ms before the sample, which was also the age from which the sample polled again. Any real timer exceeds it, so every sample waited for a whole poll.
A healthy member was left out of 5 to 10 of 16 rounds. The tests had sampled at exactly the announced time.

**Fix.** A poll counts as timely up to 790 ms. An announced sample waits only if most sources are late and fewer than two are timely, and for at most 150 ms, which is below the least grace interval.

In the tester's sweep of three vendors with latencies of 20 to 580 ms, no sample now waits for over 220 ms, and at periods from 1 s on, 96 to 100 of 100 rounds are firm.
At 250 and 500 ms, latencies of 300 to 580 ms leave 58 to 89 firm, because the last response is often over 800 ms old. A `min_interval` of 1 s leaves 0 to 100 there.
