# KE11: two wrong vendors, late vendors, dispersion and last trades

- **State:** open. Two active vendors that are wrong together set the price; dispersed venues and last trades can be over 50 bps off.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestAmbiguousInputsSetNoWrongPrice`, `TestAmbiguousRandomCasesSetNoWrongPrice` (`internal/feed`)

The first is the input of two right vendors and a wrong one. In the design review, a veto priced under 1% with one wrong vendor, and 5 to 16% of a dispersed crash. The test covers only the first case.
