# SO11: a vendor's response bytes reach the log

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBytesAfterAVendorsResponseAreNotLogged` (`cmd/oracle`)

In `sources/response_bytes_in_log`, net/http wrote the bytes after a response to package `log`, with prices and the API key. Its transport has no logger to replace.

The program now discards that package's output. This is in `main` and not in the node, because `feed check --probe` and `doctor` poll with the same keys, and a gateway's upstream can inject text in the same way. The default logger of `slog` still prints.

Cost: net/http's other client diagnostics are lost.
