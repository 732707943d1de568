# SO757: one vendor's outlier became the estimate of a quiet pair

- **State:** fixed
- **Found by:** a review of the new rules (a model), on the real programs. No release had it
- **Test:** `TestOneOutlierBarelyMovesTheEstimateOfAQuietPair` (`internal/feed`)

An outlier by 1,000 was the certified estimate against four right vendors. No price was firm.

The rule of SO610 followed a doubted move entirely. It now follows a jump by a factor over 3 by only 3%. Limiting every move to 3% failed SO610's script, because the certified bounds reach only these estimates. For the same reason they can miss a real jump by over 3 in SO610's case, without a firm price.

[The sound price rules](../sound-price-rules.md) have the measured costs.
