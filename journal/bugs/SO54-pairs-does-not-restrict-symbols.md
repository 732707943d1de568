# SO54: `pairs` does not restrict `symbols`, and an empty one selects every pair

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestPairsRestrictsSymbols`, `TestEmptyPairsSelectsNoPair` (`internal/feed`)

Real validators certified a pair outside `pairs` in both cases. An entry of `symbols` included its pair on purpose, against the manual, and an empty list was read as an absent key.

`pairs` now applies before any mapping, and `pairs = []` selects none. Both warn.

Cost: a configuration that relied on `symbols` to add a pair must list it in `pairs`.
