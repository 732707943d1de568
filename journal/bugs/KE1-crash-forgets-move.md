# KE1: a kill loses a move that is not saved

- **State:** fixed
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestMoveThatACrashForgetsIsOutvotedForAtMostFourMinutes` (`internal/feed`)

Two frozen books won once the mover had failed. While a source is unavailable, only orders since the start count. Costs are shared with the other final checks; see the file of KE4.
