# SO137: a depeg with wide books unprices quiet direct pairs

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDepegWithoutARateLeavesDirectBooksPriced` (`internal/feed`)

A regression of SO105, which no release had. A move of a converted quote no longer counts if the known move of the rate cancels it.
