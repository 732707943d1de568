# SO130: a lagging replica erases a fall

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLaggingReplicaErasesNoFall` (`internal/feed`)

A regression of the first fix of SO111, which no release had. The second entry of a replica that was 300 s late replaced the only book that showed a fall: 100 for 80. That fix is undone, and an older entry never replaces a newer one.
