# SO74: the errors of a frozen rate and of frozen books add up

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorsOfAFrozenRateAndFrozenBooksDoNotAddUp` (`internal/feed`)

Each stage had the whole tolerance, and 38 bps twice gave 74. The margin of a rate now includes the distance to a supporter whose last move fewer than two others have outlasted. A margin for every distance would let one vendor that is 38 bps off unprice all converted pairs. A drift of under 20 bps is no move, and can still add to the error.
