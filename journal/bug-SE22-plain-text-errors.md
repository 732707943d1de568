# SE22: some bad requests get plain text without CORS

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnparsableRequestGetsAJSONError` (`internal/api`)

In `serving/plain_text_errors`, net/http answered before the handler, and it has no hook for that. The connection now recognizes that response, and replaces it with the API's JSON error. The test fails if a later Go changes the text.
