# SO12: an error body over 4 KiB does not fail the poll

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorBodyOfAnySizeFailsThePoll` (`internal/feed`)

`sources/large_error_body_is_accepted` certified 90 for 100. The search for `"status": "error"` skipped large responses to save a scan. That exception is deleted, and `"success": false` counts too.

Cost: two more scans of the root of a response that is an object.
