# SO205: a fallback to the last trade renews a locked book

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLastTradeRenewsNoLockedBook` (`internal/feed`)

The rest of SO109: 100 for 85. Equal sides marked a last trade, so the fallback from a book with equal sides was its next trade. In a source with `price_path`, the ask of such a book is now the next floating-point number.

SO231 and SO233 were regressions of this fix, and replaced it by a flag.
