# SE42: a selection on a node that is catching up calls a listed pair unknown

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSyncingNodeDeniesNothing` (`internal/api`)

`selection_reports_unknown_pair` showed a route that the fix for HI6 had missed. A selection of only unlisted pairs is now `syncing`.

Beside a listed pair, the stale round is still served, because a halt must leave the last prices readable. The status there is true of that round, and its committee proves it.
