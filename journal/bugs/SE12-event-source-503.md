# SE12: at the connection limit an `EventSource` gets 503

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestEventSourceBeyondTheConnectionLimitIsToldToRetry` (`internal/api/httpserver`)

In `serving/event_source_gets_503`, the refusal was written without reading the request. Up to 64 refused connections now have 100 ms to send it. Further ones are closed without a response, because a browser retries after that and not after a 503.

Cost: 64 file descriptors. A request that takes over 100 ms to arrive still gets the 503.
