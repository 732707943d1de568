# SO2: an outlier renews a frozen quote

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOutliersDoNotRenewAFrozenQuote` (`internal/feed`)

Two frozen feeds with one outlier each set 100 for 80, because the frozen book kept the dates of the outlier. A step of over 50 bps now saves the book with its dates, and a return restores them. A threshold of 20 bps failed: it cut healthy last trades from 99.3 to 98.0% priced. SO49 and SO73 continue this.
