# SE22: some bad requests get plain text without CORS

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUnparsableRequestIsRefusedWithItsStatus` (`internal/api`)

In `serving/plain_text_errors`, net/http answered before the handler, and it has no hook for that. The connection now recognizes that response, and replaces it with the API's JSON error. The test fails if a later Go changes the text.

**Reverted in 0.3.0.** The fix matched every write of `net/http` against a regular expression, and so depended on bytes that Go does not promise. The manual now states the plain text, and the test checks only the status.
