# SO1310: a quiet stablecoin book lets one wrong vendor remove firm prices

- **State:** open. It is the cost of [the fix of KE7](../look-alike-faults.md#busy-books-follow-two-frozen-rates-ke7).
- **Found by:** an independent tester (a model), on the real programs
- **Test:** the expected failure `TestKnownQuietRateLetsOneWrongVendorUnpriceBusyBooks` (`internal/feed`)

**Symptom.** One of three vendors turns 3% wrong in every pair, a right vendor's USDC-USD has no new order, and BTC-USD has moved by 1% since that book's second last order.
None of 20 rounds was firm, instead of 19, and the bounds were 3% apart. That lasts until the book has two orders. A stuck USDC-USD at one vendor beside a wrong BTC-USD at another does the same.

**Cause.** The input equals a depeg beside frozen rates, in which the asset moves too. So the busy book covers the contradicting one.

**Why it stays.** Without the rule, that depeg certified 111 for 100, and a wrong price outweighs a missing one. The rule could require a move away from the contradicting book.
By reading, that leaves the cost after half of all moves, and brings the wrong price back for a depeg in a crash. It was not built.
