# SO123: a small move back to an old book counts as current

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestReturnToAnOldBookIsNotCurrent` (`internal/feed`)

Errors of 51 and 62 bps. The book had its old date, but a quote that was just updated is exempt from the checks that read this date. Such a return now ends that exemption until the next order. Shown in virtual time only.
