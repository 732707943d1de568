# DA5: the own node is identified by its name

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the own node is identified by its key" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. The status names a node only in the next round's committee, and a name can pass to another key. `/v1/status` now has `public_key`, which the page uses.
