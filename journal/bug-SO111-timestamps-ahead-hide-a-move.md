# SO111: timestamps that were briefly ahead hide a polled move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTimestampsThatWereAheadHideNoFall` (`internal/feed`)

100 for 80 beside two frozen vendors. Every entry that preceded the stored timestamp was skipped as a lagging cache's, for up to 30 s. The second such entry in a row now counts if it is newer than the first. Comparing with the local clock instead would leave the bug on a host whose clock is fast. A stream already discards its state after repeated updates out of order.
