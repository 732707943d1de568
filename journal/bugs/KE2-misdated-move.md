# KE2: a fast clock dates a move too early

- **State:** fixed
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestMoveThatAClockErrorMisdatesIsOutvotedForAtMostFourMinutes` (`internal/feed`)

A move preceded older orders by its timestamp. Timestamps now date no move. Costs are shared with the other final checks; see the file of KE4.
