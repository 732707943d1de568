# KN11: a contract's caller chooses among the recent rounds

- **State:** assumption. A contract cannot know of a round that nobody has submitted.
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

A caller can submit any round that is newer than the stored one and within `--max-update-age`, or use the stored price until it is too old. A withheld round gives the contract the same input as a round that does not exist yet.
`provePriceAfter` [leaves no choice](../../docs/guides/contracts.md#which-round-counts).
