# KE24: streams and outages cause abstentions

- **State:** partly fixed. With a round trip of 2 s, streams that deliver orders expire in a quarter of the samples. A stall, and a depeg that only the rate's last vendor shows, are assumptions. See [the review of its proof](../review-source-limits.md#equal-inputs).
- **Found by:** a reviewer of the streams (a model)
- **Test:** `TestKnownSlowPingsExpireStreamsThatDeliverOrders`, `TestDepegWithOneVendorOfTheRateEqualsItsErrorInARally`, `TestStalledStreamsEqualAFallDuringTheStall`

A source has one heartbeat, the oldest of its connections. A hung connection therefore expired the quotes of the others until its ping timed out. On real processes, a hang of 9 s unpriced a pair of the working connection in 3 rounds of 2 s; now in none.

A connection whose ping is unanswered for 1.75 s, while another has answered a later one, is now suspended: its quotes are withdrawn, and the heartbeat omits it. It stays open, and resumes at the end of its backlog. Closing it was rejected on paper, because after a pause of the process the one with the larger backlog is behind too. The timeout counts ticks, so the pause itself suspends nothing.

The other parts abstain on quotes that are late or unproven: pings over 1.5 s, a backlog after a pause, and a depeg or restart while a rate has one vendor. No fix was tried, because a price would rest on late data or on one vendor. No adapter has read a live exchange.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
