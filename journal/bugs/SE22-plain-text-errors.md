# SE22: some bad requests get plain text without CORS

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnparsableRequestGetsAJSONError` (`internal/api`)

In `serving/plain_text_errors`, net/http answered before the handler, and it has no hook for that. The connection now recognizes that response, and replaces it with the API's JSON error. The test fails if a later Go changes the text.

**Reverted after 0.3.0, and restored.** The fix depends on bytes that Go does not promise, so it was removed, and the manual stated the plain text. But that broke programs which follow the released manual, and a weaker promise is no fix.
