# DA6: a held time inside a halt has no stale mark

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a time inside a halt is marked as stale" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. The page reads a binary range, which has no `stale`. It now applies the API's rule to the held time.
