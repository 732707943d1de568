# KE3: one wrong vendor beside a frozen one sets the price

- **State:** assumption, checked by an independent model-made [review](../review-bounds-and-restarts.md). The random case is fixed, and the age shows the rest. A healthy market gives the same input: one busy book and two quiet ones at a constant price.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownAmbiguousInputsSetAWrongPrice`

A quote without a new order in 4 minutes is no longer a second vendor; the limit was an hour. The rest is the input of a healthy thin book, and an expected failure in `TestKnownAmbiguousInputsSetAWrongPrice`.

In 1,000 new seeds of the generators that combine freezes with outliers, a frozen book confirmed the outlier of another frozen vendor in about 1% of the cases, by up to 27%. An outlier at a new price is a new order, so two vendors are then wrong together.

**No fix is left.** In the expected failure, no vendor shows the fall: the books are those of a constant price, with one busy vendor and two that have an order a minute. Only a shorter limit helps. In the design review, 60 s priced 91.5% of a healthy market instead of 99.7%, and still leaves that minute.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
