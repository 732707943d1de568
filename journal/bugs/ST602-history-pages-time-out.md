# ST602: at 16,384 pairs, verified history times out at a validator

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** expected failure: `TestKnownHistoryPageDoesNotShrinkAfterATimeout` (`client`)

**Symptom.** `oracle history PAIR --from 1 --to 1000` fails after 5 s at an idle validator. Parts of 50 rounds take 0.5 s each.

**Cause.** The SDK always requests 1,000 rounds and keeps no partial page. The node decodes each whole round twice, once before the first byte. No fix has been tried.

**What the test shows.** In virtual time, an endpoint needs 8 s for a range and 4 s for its half. The SDK sends one request, and fails without an entry. The node's cost of decoding has no test.
