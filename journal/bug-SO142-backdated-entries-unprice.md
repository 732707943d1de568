# SO142: backdated entries of one polled vendor unprice quiet books

- **State:** open. A polled entry that is dated up to 60 s before the last one, at another price, unprices books without a later order
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownBackdatedOutlierUnpricesQuietBooks` (`internal/feed`)

The cost of SO111, which release 4f00945 does not have. A replica that lags behind a move sends the same entries as a vendor whose clock has stepped back before one. The fix stays, because a wrong price is worse.
