# SO133: a very wide book disputes a crash that it contains

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBookThatContainsACrashDoesNotDisputeIt` (`internal/feed`)

A regression of SO108, which no release had. A book of 50 to 150 unpriced a fall to 70. It now disputes only a price that it rejects.
