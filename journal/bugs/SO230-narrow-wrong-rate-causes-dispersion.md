# SO230: a narrow wrong book of a rate disables the bound

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNarrowWrongRateCausesNoDispersion` (`internal/feed`)

101.6 for 100 from one wrong vendor of five, in a flat market. As in SO200, SO210 and SO212, the test for dispersion used a value that the wrong vendor controls. Here it was the width of the rate: the intersection of all its books, 1 bp for an error of 47 bps.

A rejection between quotes with different rates must now exceed the distance to the rates' bounds, which hold whichever vendor is wrong. The margin of a rate, which that vendor also sets, no longer narrows a book in this test; that path was found by reading, and has no test of its own.

**Cost.** If the books of a rate are wide, direct and converted venues must be that much further apart to count as dispersed.
