# SE21: readers of past prices delay the latest price on a validator

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDeferrableRequestsDelayNoOtherAtTheRateLimit` (`internal/api/httpserver`)

In `serving/history_delays_latest_price`, all requests queued in one rate limiter, so 100 readers added 100 ms. Requests for history now enter that limiter one at a time. A second limiter was rejected, because it would double the documented rate that protects the votes.
