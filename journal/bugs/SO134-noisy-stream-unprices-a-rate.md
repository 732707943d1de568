# SO134: a noisy vendor of a rate unprices the converted pairs

- **State:** open, and worse. Beside a noisy stream, none of 16 reports is firm. The account below precedes [the sound price rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownNoiseOfBothSignsUnpricesConvertedPairs`

After SO100, a polled book of the rate could not disregard a noisy stream, and 16 of 16 reports had no price. Now only the proof that a vendor is noisy needs a book that observed it. Beside only polled books, a noisy stream unprices the quiet ones: 100 of 100 results in a tester's script.

9 of 16 still have none, exactly as before SO100. A quote keeps 16 reversals, too few to cover the errors on both sides. A wider allowance was not tried: each error is the input of a real depeg beside one frozen and one wrong vendor, and this exception has caused four wrong prices.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
