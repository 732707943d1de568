# SO262: a frozen or wide third vendor ended two halts

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestThirdVendorWithoutAVoteEndsNoHalts` (`internal/feed`)

**Symptom.** Two post-only markets gave 100 for 85, 4 minutes after their streams had failed.

**Cause and fix.** The fix of SO240 accepted any recently observed quote. It must now vote, and have an order after the halt. A vote alone was tried first, and a frozen book still had one.
