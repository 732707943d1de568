# SO203: a delay in a common move excuses a later fall

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDelayInACommonMoveRefutesNoLaterFall` (`internal/feed`)

100 for 98. The right vendor had passed 98 half a second after the others, which counted as a move that they refuted. They must now also have been away from that price in the 10 s before it.
