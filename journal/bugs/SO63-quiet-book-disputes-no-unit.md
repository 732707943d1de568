# SO63: a change of unit at two vendors wins against a quiet third

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestQuietBookDisputesAChangeOfUnit` (`internal/feed`)

Only a live, overdue or just frozen book disputed a jump. A quiet one that has moved within 4 minutes now does too.
