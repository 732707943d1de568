# SO60: `Retry-After` is ignored on an error with status 200

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestRetryAfterIsHonored` (`internal/feed`)

The header was read only for another status. With an error body and `Retry-After: 30`, eight sources of real validators sent 88 requests until the fourth round of 2 s; now 8.

It now applies to every failed poll. A response with valid quotes is no refusal, so its header is still ignored, and the manual says so.
