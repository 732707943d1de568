# SE20: one hung upstream limited the backfill to 3 transcripts a second

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` (`internal/gateway`)

`serving/hung_upstream_throttles_backfill`: 80 of 200 transcripts after 30 s, and now all after 6.8 s.

**Cause.** Every batch asked the upstreams in the same order.

**Fix.** They are ordered by the whole seconds of their last fetch within 10 minutes, and unreachable ones come last. A first version put
the most recently slow one last, which alternates between a hung and a working upstream if both need over 1 s.
