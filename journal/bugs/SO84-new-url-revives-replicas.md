# SO84: a new URL lets frozen replicas win

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNewURLRevivesNoFrozenReplicas` (`internal/feed`)

The rest of SO50: 100 for 80, for one round. The new evidence lacked the fingerprints, so the next alternation was a new order. They are now kept. The saved dates of earlier books are not, because those could support a price.
