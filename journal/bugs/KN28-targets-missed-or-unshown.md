# KN28: some performance targets are missed, or were not measured again

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**At 0.3.0,** these targets were missed or not shown: the p99 price ages at 1 s, the shares of firm prices, a day of one pair in 1 s, 10,000 subscribers in 50 ms, the speed of catch-up, and the SDK's size. The systemd units had never run.
None loses data. [The measurements](../measurements.md), [candles](../candles-and-series.md) and [the compact stream](../compact-stream.md) have the figures.

**Since then,** [Performance](../../docs/performance.md) has newer figures for some of them. Nobody has compared all targets with the present code.
