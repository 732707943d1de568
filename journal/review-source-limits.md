# Review of the limits of the sources

This review is model-made, and its reviewer wrote none of the reviewed code. It covers the changes to `internal/feed`, `internal/market` and `chain` since 519e937f,
which include [the rule for a fast clock and the proofs of equal inputs](source-limits.md). All figures are in virtual time.

## The rule for a fast clock

**SO590, fixed.** A converted quote is current only if its rate was confirmed after the quote's date. A fast clock moves that date up to 15 s back, but not the date of a rate
without timestamps. A rate that had frozen 7 s before the sample therefore seemed newer than the busy converted books, and those refuted the fall of the only right vendor.
The report was a firm 100 for 99.1. With a right clock, or before the rule, it was not firm. The rule's own measurement missed it, because all its vendors had timestamps.

A quote that depends on a rate now has no allowance for the shared delay. In the depeg with four converted vendors (seeds 880001 and 880002), that changes the firm share
of eight rows not at all, of one by +0.05 points, and of one from 89.40% to 89.15%. Correcting the rate's date by its own delay would need that delay in `Rate`, and was not built.

A temporary generator then made 2,500 falls of 60 to 160 bps beside one wide right book, each with a right clock and with one that is 2 to 15 s fast. The other books were direct or converted,
streamed or polled, with or without timestamps, and right, frozen, late, increasingly late, replaying or backdated. A quarter of the cases had a restart.
A report counted as worse if its bounds missed the market by 5 bps more than those of 519e937f with both that clock and a right one.

| Code | Reports that differ from 519e937f, of 5,000 | Worse |
|---|--:|--:|
| With the rule | 282 | 2, both firm and about 150 bps off |
| With the fix | 233 | 0 |

Three reports have a lower evidence age than before. By reading, the rule changes no date: a narrower book with a later order supports the bound.
Steps of the local clock were only read. The allowance never exceeds the quote's own constant delay, so its update must still have arrived within 1.25 s on the monotonic clock, less its lag.

The rule's stated assumption, two late vendors beside a right one with a slow clock, was missing from the guarantees, and is now there.

## The rule for dispersed wide books

[SO541](source-limits.md#wide-books-on-one-side-of-a-dispersed-market) was only read. It raises a least width, and the bounds already reached every live book, so it adds no live
quote to those that `coverLiveQuote` intersects. It therefore narrows no bound. Its changed tests keep their assertions.

## Equal inputs

The inputs of all models are identical. But the test accepts any true price inside a right book, and the guarantees exempt a move inside the spread of the only right book.
With such a move it proves too much: beside a *constant* book of the same width, the same falls of 80 to 110 bps give a firm 100 today.

| Bug | Verdict | Why |
|---|---|---|
| SO213 | Open again | The midpoint falls by 25 bps and the bid by 50, but the second model by 102. Had it fallen with the bid, one price would fit both models |
| SO272 | Open again | The book falls by 25 bps, and the second model by 110, inside both books |
| SO274 | Open again | The midpoint never moves. The only price that the book shows, 99.72, is 28 bps from 100, and the models then move inside its spread |
| KE24 | Partly open again | The depeg holds, with the bug's own books. The stall has no right vendor, but a price without any message would be a repeated one. A restart with one vendor of a rate keeps its price. Slow pings had no proof: with a round trip of 2 s, 2 of 8 samples have no price although orders arrive 1 s after their timestamps |
| SO143 | Holds | The guarantees exempt 9 replicas, and the model has 7. It has the bug's own books |
| KE22 | Holds | One wrong vendor inside two right books is promised. A wrong vendor beside frozen ones is exempt for only 4 minutes, and the model has 5. Several expected failures named KE22 also count pairs of SO280, which is open |
| SO282 | Holds | The misled members break the Sources assumption, but the promise Bounds does not need it: a bound of 70 would cover honest estimates of at most a third. With one abstention they are 41 of 120, so that case rests on the quorum's rounding alone |

The expected failures of SO213, SO272 and SO274 are back, with bounds of at most 110, 190 and 125 bps instead of 210. Their proofs are deleted.

## Faster code

A temporary test linked the `chain` of 519e937f beside the new one. Nothing differed.

| Code | Inputs |
|---|---|
| `ComputeResults` | 3.6 million results, of which 2.7 million have an estimate. 4 to 4,096 members, total weights up to 2^53, ties, the limits of each decade and of the price range, all distances, ages around 4 minutes, and format 1 |
| Ed25519, also against `crypto/ed25519` | 192,000 signatures, of which 44,596 are valid. Keys and nonces of small and mixed order, non-canonical and invalid encodings, scalars with extreme digits, and changed bits of S |
| `DecodeReveal`, `DecodeRevealInPlace` | 300,000 encodings, changed, truncated or extended. The errors are equal too |
| `measureString` | 5 million strings with quotes, escapes, control and non-ASCII bytes |

The only caller of `DecodeRevealInPlace` already keeps the encoding in its entry. The fix of SO540 and `BLSSignature.Uncompress` were only read.

## Changed tests

Every declaration in the test files was compared with that of 519e937f, across the moved files. Two tests were renamed without a change. Four expected failures had been replaced by proofs:
three are back, and that of SO143 keeps all its assertions. The case KE23 now has orders after its sample, which is unchanged. No changed limit is looser.
