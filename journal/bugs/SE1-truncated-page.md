# SE1: a proxy caches a truncated page as immutable

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBodyWhoseTruncationIsInvisibleIsNotCacheable` (`internal/api`)

In `serving/truncated_page_is_cached`, nginx kept 91,007 of 4,548,710 bytes for a year. Ranges and lists have no length, and signal an abort by a missing last chunk, which HTTP/1.0 lacks. Every body without a length is now `no-store` below HTTP/1.1.

A reset instead of a close was rejected, because a killed process sends a FIN too. Cost: a proxy that speaks HTTP/1.0 caches no range or reveals.
