# SO135: the flicker of one side counts as a move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickerOfOneSideIsNoMove` (`internal/feed`)

A regression of SO112, which no release had. The present ask was compared with the lowest evicted one. Now every kept ask must exceed it.
