# KE5: a pair that is frozen at every vendor stays priced

- **State:** assumption, checked by an independent model-made [review](../review-bounds-and-restarts.md). The age shows the silence. A healthy market gives the same input: a quiet pair between two orders.
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestKnownAmbiguousInputsSetAWrongPrice`

Constant prices now expire after 10 minutes (KE5b). The rest is the input of a lull or a stablecoin, and an expected failure in `TestKnownAmbiguousInputsSetAWrongPrice`.

**No fix is left.** No vendor shows the move, so only a shorter limit helps. In the design review, 60 s and 30 s priced 95.4% and 80.0% of the recorded FX market instead of 99.9%, and neither removes the wrong price within the limit.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
