# SO605: after a graceful restart, frozen vendors set a firm price until the right vendor's first message

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestFrozenBooksSetNoPriceAfterAGapInTheRightStream`, `TestBulkTickerDecidesWhetherAShortGapHidesAMove` (`internal/feed`)

The market fell to 85 in a downtime of 10 s, the right stream sent no snapshot, and 100 was firm for three rounds.

Only a crash made earlier orders doubtful. Now a quote that has not been observed since a gap casts the same suspicion as a stopped one, so its pair needs one later order (rule 2). That also covers reconnections. After a graceful restart, 633 of 8,000 reports are not firm instead of 482.

[The sound price rules](../sound-price-rules.md) have the measured costs.

## Short gaps

The fix of [SO751](SO751-reconnection-unprices-quiet-pairs.md) exempted gaps of up to 3 s, so a fall within one left the frozen price firm. The streams of both cases are the same, so the fix needs another input.

- A stream's gap of any length now counts. It ends with the subscription, which at Binance can follow the connection by 4 s.
- Half a second after that subscription, the validator requests the vendor's bulk ticker (`gapcheck.go`). A quote whose prices it shows unchanged casts no suspicion.
  The response enters no history and dates no order, so a wrong ticker can only withhold a price, or restore the behavior before the fix.
- A cached response counts from its age. Gate's ticker is up to 20 s old, so its request waits that long.

| Not chosen | Why |
|---|---|
| Record the ticker's book as an observation | Its sizes differ from the stream's (Gate has a volume), so the next message could pass as a new order |
| Accept a book within 20 bps | The error would add to that of the bounds. A quiet book usually has the same prices |
| Request at once after the pong that follows the subscription | The test's vendor answered the ping before it applied the subscription, and a fall in between stayed hidden |

On four real validators ([script](../scripts/short-gap.py)), a fall to 85 in an outage of 0.2 s left 100 firm in 3 of 3 rounds before, and has no result now. Without the fall, all 3 rounds are still firm.

**Cost.** One request per reconnection. A quiet pair has no estimate in the 1 to 2 s until the response, or until one order if the stream has its own `url` and no `listing_url`.
With such a reconnection in every round and no ticker, [78.2% of the results are firm instead of 80.6%, and 93.0% bounded instead of 98.2%](../sound-price-rules.md#costs).

**Changed tests.** `TestImmediateReconnectionLeavesAQuietPairPriced` had this bug's input, and required the firm price. It now also supplies the ticker's response.
