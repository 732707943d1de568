# SO21: a wide book restores superseded quotes

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideningDoesNotRetractAMove` (`internal/feed`)

Only the present book of the mover counted: 100 for 80. Moves now record their spread, and a widening retracts none.
