# SO202: a null size counts as a new order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPlaceholderIsNoSize` (`internal/feed`)

100 for 85 from two frozen vendors. A size that is no number was hashed, and the hash of `null` exceeded the last size. A value without a digit is now 0.
