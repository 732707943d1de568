# SO112: the flicker of a wide book evicts its move

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickerHidesNoMoveOfAWideBook` (`internal/feed`)

100 for 98.7. The rule of SO62 took an evicted history for no move. It now compares with the extremes of the evicted books.
