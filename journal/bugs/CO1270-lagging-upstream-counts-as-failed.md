# CO1270: a gateway reported healthy upstreams as unavailable

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestUpstreamThatLacksTheRoundOfATranscriptHasNotFailed` (`internal/gateway`)

**Symptom.** A gateway with several healthy upstreams counted 17 errors in 30 rounds, and logged `upstream is unavailable` every 30 s. Each error also made it fetch that upstream's status and evidence.

**Cause.** The fastest upstream delivers a round, and the gateway at once asks another for its transcript. That one has not stored the round yet, so its range is empty. The gateway took the end of the response for a failure.

**Fix.** A response that ends before a round means that the upstream lacks those transcripts. The gateway asks the next upstream, and counts no error.

**Cost.** None.
