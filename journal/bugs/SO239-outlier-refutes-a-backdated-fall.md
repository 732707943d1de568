# SO239: an outlier and its end refute a backdated fall

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestReturnToAStoppedBookRefutesNoBackdatedFall` (`internal/feed`)

A regression of SO142: 100 for 80 beside two frozen books. An outlier counted as the later order that refutes a backdated move, and the return to the stopped book supplied the price. That order must now belong to the stored book, which must be no repetition. Found by reading, and shown in virtual time only.
