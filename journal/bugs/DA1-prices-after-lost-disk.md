# DA1: old prices stay in full color on a node without rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a node that has lost its rounds shows no earlier prices" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. The page kept its last round when the status named none or an older one, and took it for current. It now discards it in the first case, and grays it in the second.
