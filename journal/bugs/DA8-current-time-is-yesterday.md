# DA8: the current time of day selects yesterday

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a time of day just after the last status is today" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. The page's copy of the node's clock is a second old, so the present was in the future. A time up to 10 s ahead is now today.
