# SO25: an error body passes as a successful poll

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorCodeIsNoQuote` (`internal/feed`)

In `numeric_error_code_is_a_quote`, the default format read `"code": 429` as the price of a symbol `code`. So the response had a quote, and was no error. The keys of an error body no longer count as quotes.
