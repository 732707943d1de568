# SO62: stopped books set the price while the only right book still overlaps them

- **State:** fixed. Every move of a wide book widens the stopped ones.
- **Found by:** the property tests
- **Test:** `TestFaultsThatResembleAHealthyMarketSetNoWrongPrice`

Six of 1,000 new seeds gave errors of 50 to 100 bps. A book no longer counts if, since its last order, both sides of another have moved toward a side that is over 50 bps from the price.

| Variant, with three healthy vendors at 30 s | Safe pairs priced | Seeds left of 8 |
|---|--:|--:|
| No rule | 99.97% | 8 |
| Any such move | 95.4% | 1 |
| The midpoint is also 30 bps from the price (chosen) | 99.1% | 2 |
| 40 bps | 99.6% | 4 |
| 30 bps, and only against books with repetitions or cancellations | 99.9% | 3 |

The seed that only the second variant fixes is KE3, and there another frozen book happened to trigger the rule. The shares are by the tests' model without this rule. The model now has it.

Seeds 930000 to 930999 of every property, run before SO123, exceeded 50 bps in 9 seeds, by at most 70 bps. SO123 fixed two. In the other seven, all vendors but one were faulty, and the only right book was 90 to 190 bps wide.

**Further failed attempts,** on the six of those seeds that were still wrong. Each fails the floor of 99.9% for safe pairs, and both tests of restarts.

| Variant | Safe pairs priced | All pairs priced | Seeds left of 6 |
|---|--:|--:|--:|
| 30 bps (kept) | 99.94% | 87.2% | 6 |
| 20 bps | 99.63% | 85.1% | 3 |
| 20 bps after a minute without an order | 99.75% | 86.4% | Not run |
| Any distance, against a book that has returned to an earlier one | 99.42% | 86.1% | 3 |

**Same input:** two healthy quiet books, and a wide one that moves by a tick and still contains their price.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
