# SO111: timestamps that were briefly ahead hide a polled move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTimestampsThatWereAheadHideNoFall` (`internal/feed`)

100 for 80 beside two frozen vendors. Every entry that preceded the stored timestamp was skipped as a lagging cache's, for up to 30 s. It is still skipped, but if it is at most 60 s older and shows a step, the other books need a later order. The first fix stored such entries, which caused SO130 and SO131. A stream already discards its state after repeated updates out of order.
