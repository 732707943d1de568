# HI6: a node that is catching up answers `unknown_pair`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSyncingNodeDeniesNothing` (`internal/api`)

`history/unknown_pair_while_syncing` got 404 for a pair that the node had served. The refusal ignored that the latest stored round may be superseded. It is now `syncing`, and so are `never_priced` and a missing route of a rate, which had the same mistake. A numbered round's answer is final, and unchanged.

Cost: a misspelled pair gets 503 from a node that restarts in a halt.
