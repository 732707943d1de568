# SO14: a crossed polled book votes

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCrossedPolledBookIsDropped` (`internal/feed`)

`sources/crossed_polled_book_votes` certified 101.8 for 100. The parser never compared the sides, and the spread limit used their absolute distance, so 200 bps of crossing passed. A book that is crossed by over 5 bps is now `invalid_book`.

Dropping every crossed book, as the streams do, failed: the FX replay fell from over 99.9% priced to 98.1%. That recording has 21,226 crossed quotes, all below 3 bps. With 5 bps the replay passes as before.
