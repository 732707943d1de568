# OP1141: beside 12 unpriced listings, no node checked a later one

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** `TestEveryUnpricedListingIsChecked` (`internal/proposals`)

**How it showed.** After 13 signed listings without a price, a listing of a priced pair had no approval and no note after 4 minutes, in 2 of 2 runs.

**Cause.** A node forgot each check after 2 minutes, and the listing then ranked like one that was never checked. Twelve checks take longer than that.

**Fix.** A listing keeps the time of its check for as long as it is announced.
