# SO232: a widening just before a step hides a later move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWideningBeforeAStepHidesNoLaterMove` (`internal/feed`)

A regression of SO201 that brought SO122 back: 100 for 98.1. `isLeftBy` tested only the first path entry after the date of the last order for a step, and that could now be a change of spread. It tests every later move of the midpoint.
