# SO120: a stopped book confirms a small outlier against a later order

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestStoppedBookConfirmsNoPriceThatALaterOrderRejects` (`internal/feed`)

Seeds 910753 and 910933 were 50 and 61 bps off. A frozen vendor's outlier superseded the only right book, and a second frozen book, which lay between the two, confirmed it. A stopped book no longer confirms a price that a quote with a later order rejects. Shown in virtual time only.
