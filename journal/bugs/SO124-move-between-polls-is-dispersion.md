# SO124: a move between the polls of several vendors disables the bound

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestMoveBetweenThePollsOfSeveralVendorsIsNoDispersion` (`internal/feed`)

Seed 930273 priced a pair that only one ask bounded. A fall between the polls of four healthy vendors had three of them outvoted, which counted as dispersed venues. A pair now counts toward that only if its live quotes also disagreed at the oldest of their observations. Shown in virtual time only.
