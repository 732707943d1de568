# SO61: one polled vendor that turns wrong unprices every pair for a round

- **State:** assumption, checked by an independent model-made [review](../review-bounds-and-restarts.md). The onset is the same input as a freeze of the other vendors before a move, so that round is not firm.
- **Found by:** a developer (a model), with `scenarios/market-vendor-faults.toml`
- **Test:** `TestKnownBiasThatBeginsBeforeTheFinalPollUnpricesARound`
  the remainder is `TestKnownBiasThatBeginsBeforeTheFinalPollUnpricesARound` (`internal/feed`)

**How it shows.** One vendor of five turns 300 bps high, and the next round has no price for 400 of 400 pairs. The price guard introduced this.

**Cause.** A move is dated at the end of the poll that shows it, and an order at the start of the previous poll. All sources poll together.
If the poll before the final one is the first to show the move, every order of the other vendors precedes it by one latency, so all may have frozen before a crash.
The tests missed it because mock vendors answer in zero time, and equal times resolve in favor of the order.

**Fix.** After a response in which over 5% of the quotes moved by 50 bps, each polled source polls once more before its final poll. No rule changed.
On 20 real validators the round then priced all 400 pairs. It costs up to one more poll per second and source while a vendor flaps or the market crashes.

**Failed attempt.** The round was first exempted from the scenario's floor, as equal to a crash. That holds only for the remainder.

**The remainder has no fix.** The last two polls are 1 s apart at the default period, and 2 s at a period of 3 s. If the error begins between them, each right vendor
shows one change and the wrong one a step. Four vendors that freeze just before a real move show the same (KE8), and the test runs both cases.
A source with `min_interval` of 1 s, as the Kraken and OKX presets have, has no room for the added poll. Outliers beyond a factor of 3 unprice nothing.

**Streams.** In `scenarios/market-stream-faults.toml` a stream steps back 10 minutes, 500 ms before a sample. On 20 validators 36 of 400 pairs had no price in that round, and one in a later round.
Such a pair needs a later order at two vendors, and those books have about one a second. The lab's checker now decides that for each pair from the simulator's quotes,
and found 3 of 6,400 results avoidable, against the scenario's original limit of 0.1%. Its margin is the feed's 250 ms plus 50 ms for a vendor's batch; with 250 ms alone it found 6.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
