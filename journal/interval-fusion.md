# Interval fusion instead of a vote

## Problem

A validator reported one exact price or nothing. A crash with spreads of 150 bps had no price, dispersed venues gave wrong ones, and each fix added
an exception to the vote. [The manual](../docs/internals/sampling.md#rules) has the new rules and figures. The dating of quotes is unchanged.
All figures are in virtual time. Rules were tuned on network seed 1, random seeds 5000 to 5199 and the regression tests; the manual uses seeds from 880001, and its first version those from 770001.

## A frozen price must still take a third of the weight

With bounds by majority, 22 misled and 39 faulty members of 120 certify a frozen price, where the vote needed 42. The first guess was that abstaining
without a current quote suffices. It does not: a member with one live vendor, or with two stopped books and one that has moved, abstained under the
vote, and would now complete the quorum. Three rules close that:

1. An estimate needs bounds from two vendors, so a member with one live vendor abstains. As before, an overdue quote can be the second for 90 s.
2. A member that has seen an unrefuted move puts its estimate there.
3. The certified bounds reach the estimates of a quorum.

Requiring narrow bounds from a quorum was not built: beside an abstaining third it would need all 81 honest members, as the vote did (32% firm).
One difference remains. A member whose frozen books are wide used to abstain for their width, and now gives an estimate until their timeout.
Faulty members that exclude honest reveals can still widen bounds, but could then also remove the result. `chain/attacks_test.go` has the three attacks.

## Moves of wide books

A wide book that steps by half its spread widens every quiet narrow book. Options, on 1,728,000 results with random faults:

| Who refutes the move of a book that still agrees | Extent | Wrong | Not firm, of 96,000 healthy | Fixed seeds |
|---|---|--:|--:|---|
| Any later order | The move | 1 (50.4 bps) | 2,583 | 300995 is wrong again |
| Any later order | Twice the move, only away from the quote | 1 | 2,838 | The same |
| Any later order | The larger of both | 0 | 2,912 | The same |
| Nobody | The larger of both | 0 | 4,991 | Pass, and SO62 |
| **A current quote** | The larger of both | Not run | 3,865 | Pass, and SO62 |

The first row gave 87% firm prices in the freeze at real rates, above the target of 85%, but let a fixed wrong price return. The chosen row gives 80%.
About 700 of each count came from a book that returned to its first observation and had no date; with that fixed, the last row has 3,187. The vote had under 2,000 (SO280).

Moving the estimate toward the middle of the bounds by up to 8 or 25 bps raised the freeze's firm share from 91.3% to 93.8% and 94.4%. With 15 bps it
caused a price 66 bps off in the random faults, and raised one validator's p99 error from 3.6 to 14 bps. It was dropped, and the target of 95% is missed.

### What limits the firm share

Seed 880003, 100 pairs and 20 rounds of the freeze, with five random vendors each. The last two rows are unsafe, and only show the ceiling.

| Moves of books that still agree | Firm | Beside an abstaining third | At real update rates |
|---|--:|--:|--:|
| **Refuted by a current quote** | 86.4% | 65.8% | 80.7% |
| Refuted by any later order (seed 300995 is wrong again) | 88.0% | 68.9% | 84.9% |
| Ignored | 91.0% | 77.1% | 90.1% |
| No widening of any kind | 91.2% | 77.1% | 90.3% |

Nearly all that widening costs comes from the steps of wide books. Without any, 9% of the pairs still lack two live books within 50 bps of the
estimate, so no rule about moves reaches 95%. The targets of 75% and 85% need the third row, which ignores the only sign of a move beside frozen narrow books.
All three targets are missed on the whole hour of this seed: 88.9%, 68.7% and 78.6%. Seed 770003 had met the second, with 77.3%.
Most of that cost was later traced to [fast clocks](source-limits.md#a-fast-clock).

## Dispersion

| Rule | Wrong firm prices of 2,000, same five vendors |
|---|--:|
| Cover the books if two vendors disagree in the pair | 76 |
| Also reach every book while three vendors disagree in many pairs | 23 |
| Cover their midpoints instead | 1 of 4,000, on new seeds ([SO281](bugs/SO281-same-dispersed-vendors.md)) |
| **Also require a width of 16 times the books' gap, up to 2%** | 0 of 4,000, on further new seeds |

Wide books overlap by chance, so one pair cannot show dispersion. A count across pairs therefore remains (`vendorerrors.go`), although the aim was to
delete all of them. It also keeps the exemption of a vendor with outliers or noise in 8 pairs, without which that vendor widens every quiet pair.

Always moving the estimate into the widened intervals let a wrong vendor's small moves shift it (p99 error 14.5 instead of 3.5 bps). It now moves only beyond 40 bps.

## Side history

Fusion needs a book's extremes since any instant, and the old path had a resolution of 20 bps. The prototype kept four monotonic lists, 800 bytes that every
reading copied. Now one append-only list of up to 24 spans is shared with the readings, and halved by merging the cheapest neighbors. `quotes.bin` has
version 4. Earlier paths become spans, with any price possible before their start.

## The cost of a rate

Every converted quote asks for its rate's range and moves since its own date, once for each other book. A sample of 400 pairs from three converted
sources took 5.6 to 7.3 ms, where the vote took 0.6 to 1.1. Those answers change only at the instants in the rate's own history, so they are now cached
for each interval between two of them: 1.4 to 1.6 ms, in three alternating runs on a loaded machine. The certified results of the depeg scenario are unchanged.
Without a conversion a sample takes 1.0 to 1.6 ms under that load, and took 0.5 to 0.9.

## Smaller findings

- **The `Age` header** delays a poll's orders, and counts toward `max_age`. The new request header at first changed the key of the saved history, which would have discarded it at the upgrade.
- **Kraken's cancellations** repeat the last timestamp, and now measure no delay. A new order with a repeated timestamp still does, since it would be evidence.
- **Saves** wait at most two periods for idle time.
- **Errors of 95 bps with 4,000 polled books.** The devnet set `widen_thin_pairs`, which allowed an error of the widest half spread, 94 bps. Release 9cdf2d5, without load,
  had 2 of 300,241 prices over 50 bps off with it (at most 78), and none without it (at most 36). That mode is deleted. 95 bps itself was not reproduced, nor were the missing prices of that report traced.
- **Rolling restarts.** Subscribing to 4,000 pairs takes 9 to 14 s at the adapters' pacing, which follows the vendors' rate limits, and a saved quote is no evidence. The feed is unchanged; `oracle ok-to-stop` waits for the prices.
