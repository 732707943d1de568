# KE4: one wrong vendor beside wide books moves a report by over 50 bps

- **State:** fixed
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestOneWrongVendorMovesNoPriceBy50Bps` (`internal/feed`)

A narrow book chose any price inside wide ones. Two bids and two asks must now bound the price, except among dispersed venues. Shifting the price was rejected, because it clamps. Together, the final checks cut the share priced with three healthy vendors from 99.97 to 88%, with last trades from 99.3 to 94%, and in the FX recording from 99.92 to 99.4% (virtual time, 30 s).
