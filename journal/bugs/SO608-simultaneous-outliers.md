# SO608: independent outliers coincided during an outage, and set a firm price

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestSimultaneousOutliersSetNoFirmPrice` (`internal/feed`)

With one of three vendors down, 13 of 5,800 results were off by a factor of 10, and 4,255 accounts were closed.

A jump at both remaining vendors counted at once. A quote now covers its previous book until it has two later orders (rule 3), also after smaller steps if its source has had such outliers. A real gap by a factor over 3 is firm two orders later. The first small outliers of two sources, or three equal ones in a row at both, can still coincide (KE11).

[The sound price rules](../sound-price-rules.md) have the measured costs.
