# Review of the new vendors, discovery, the codings and rewards

A model-made review, by a model that wrote none of the reviewed code. It also wrote the fixes below, which nobody else has reviewed.
Each test failed before its fix (that of SO426 in two of three runs), except that of SO423, which was found by reading and tests the new hook.

## Findings

| ID | Fault | Fix | Test |
|---|---|---|---|
| SO420 | One of a rate's two vendors *freezes*. The continued rate took the other's last order as its date, so its age was 30 s instead of 2 minutes, and prices were firm 5.5 minutes after the freeze. A depeg that the other vendor hid stayed a firm 111 for 100. The tests of KE7 had only a vendor that fails | The agreement is as old as the rate's evidence, which its second vendor dates | `TestContinuedRateIsAsOldAsItsSecondVendor`, `TestContinuedRateCoversADepegSinceItsSecondVendorFroze` |
| SO421 | Discovery mapped two vendors of another asset against a third, even against the operator's own entry: a firm 7 for 1. A closed currency vendor let a token take its pair, and one missing quote ended a conflict of two groups. A chain of gaps under 5%, or one wide book, joined two assets | The operator's entry decides. Mappings outvote no default symbol, and excluded sources have no vote. A pair that a closed source names is not confirmed. Any two books of a group agree | `discover_conflicts_test.go` |
| SO422 | Gate's bulk ticker counted as current. Beside one wrong vendor, it gave a firm 100 for 90 | Its quotes count as 20 s older | `TestCachedTickerOfGateOutvotesNoFall` |
| SO423 | Empty WebSocket fragments counted toward no limit | They count toward the message rate | `TestEmptyFragmentsCountTowardTheMessageRate` |
| SO424 | A member that abstained in the moves that it would miss earned 2.07 times as much as its honest twin | Every move counts for every member | `TestHidingAMissedMoveEarnsNothing` |
| SO425 | A gateway with the certificate of a restart's base scored that round, and one without it did not. The sample's seed could differ too | No base is scored, and the seed may be its successor's `previous_hash` | `TestRewardsDoNotDependOnTheCertificateOfABase` |
| SO426 | A probe that reached its timeout closed its streams while it read them, so `feed check` showed healthy quotes as `failed` | The feed outlives the timeout | `TestProbeShowsItsStreamsBeforeItClosesThem` |

### Costs, and what remains

- **SO420.** In `TestNetworkAccuracy` (seed 880001, `depeg` and the patch's `rate_outage`), the firm and bounded shares without an attack are unchanged.
  Under the attacks that select reveals, one firm share fell by 0.15 points, and two bounded shares from 55.7% and 55.6% to 52.2%.
  While the frozen book is still evidence, the wrong price remains: that is the documented case of one wrong vendor beside a frozen one.
- **SO421.** More conflicts need an entry from the operator. `TestOperatorsEntriesOverrideAndGuideDiscovery` had required that two vendors outvote the operator's entry, and now requires the opposite.
  A wrong entry therefore excludes the right vendors, which the table shows. Two default symbols still outvote a third, as they do in the fusion.
- **SO422.** The source is an answer of 2021 in gateio/gateapi-python#83: the full ticker has a longer cache time, of 10 to 20 s for `last`. The reporter saw 10 minutes.
  gateio/gateapi-php#8 and gateio/gateapi-nodejs#3 also say that its REST responses are cached. The time for bids and asks is not stated, so prefer the stream.
  With two or three healthy simulated vendors, all 6,600 reports are firm, with Gate as with MEXC in its place.
- **SO424.** Participation now counts twice: 90% earns about 81%. The lesser of points and tracking would be linear, but widening would be free for a member with low tracking.
  The table in [rewards.md](rewards.md) precedes this change, and was not run again.
- **SO425.** Scoring reads one more round for each sampled one. If the round after a base is itself a base without a certificate, gateways can still differ by one round. That is by reading.
- A member with real sources can still earn more by stating narrower bounds than it has, where its own exceed the allowance.
- `feed discover` needs the genesis file even with named pairs. The error says so.

## Two observations that are no defects

**The truth is outside the bounds in 2% of polled results.** One feed polled four vendors with 400 narrow books for 50 rounds, in virtual time. The final poll is 200 ms before the sample.

| Period, vendors' lag | Outside at the sample, of about 20,000 | Median and largest miss, bps | Outside 200 ms earlier |
|---|--:|---|--:|
| 1 s, 10 ms | 360 | 0.9, 37 | 14 |
| 1 s, none | 341 | 0.9, 37 | 0 |
| 30 s, 10 ms | 356 | 0.9, 23 | 10 |
| 30 s, none | 346 | 1.0, 23 | 0 |

Every miss is a move after the poll, whatever the period. The bounds hold for the time of their evidence, which the age states. A jump in those 200 ms is missed whatever its size.

**A streaming run had 87% firm results.** Its scenario was not kept. These runs had 4 validators, 400 pairs and 30 rounds of 2 s, once each on a loaded host. None had a wrong price or bound.

| Vendors per validator | Spreads | Sizes change | Firm | Priced at 100 bps |
|--:|---|---|--:|--:|
| 3 | Real | At real rates | 81.0% | 91.9% |
| 3 | Real | Every second | 94.9% | 100% |
| 5 | Real | Every second | 99.4% | 100% |
| 3 | Narrow | Every second | 100% | 100% |

The share follows the simulated books, and the first row is the manual's figure for three venues without history (SO280). So 87% needs no other cause, but that run was not reproduced.

## SO283 cannot be closed without a loss

Take 120 members. One reports narrow bounds that are 4 minutes old, 60 report narrow and new ones, and 59 report new ones beyond the tolerance.
If one of the 59 is the faulty member, an honest majority has firm reports, so the price must be firm. Its only majority includes the old report, so its age must be 4 minutes.
If the old report is the faulty one, the input is the same. A rule can give the lower age only by giving up that firm price, or by dating a bound with fewer than a majority.

In general, today's result is the narrowest bound that a majority supports, with the least age that a majority supports for it. Any lower age needs a wider bound. The rule is unchanged.

| Not built | Why |
|---|---|
| Widen up to the bound of a quorum, within the tolerance, and take the least age | It stops up to a sixth of the weight, but widens healthy bounds from the median to the upper third. Liquidations depend on the width, and only readers with a limit under 4 minutes on the age |
| Date the bound by all reports inside its rounded value | It weakens nothing, but helps only if another report happens to lie within the rounding |

`findMaxAge` itself holds: recent reports replace old ones only if they are a majority, so a bound keeps an honest supporter, and its reach to a quorum's estimates uses all reports.
Faulty members that complete a recent majority can widen the bounds, but the honest reports were then too old for a firm price.

## Attacks that failed

| Subject | Tried | Result |
|---|---|---|
| Gate, HTX and KuCoin streams | Compared the requests and updates with examples in other clients and their tests | Fields, sides and units match. HTX's numbers may be strings or have exponents, and KuCoin's sides may be empty; by reading, each is handled |
| Massive, OANDA, Tiingo | The same, on excerpts | Massive's `lastQuote`, OANDA's price buckets, and Tiingo's URL, `Token` header, `bidPrice` and `quoteTimestamp` match |
| Not confirmed | Searched | MEXC's and HTX's bulk tickers and their caches, OANDA's `tradeable`, and errors for unlisted symbols. A report of 2017 (huobiapi/API_Docs#43) says that HTX did not answer pings. If that still holds, its stream never has a quote, so check it first against the live vendor |
| Handover without snapshots | A change of pairs every 9 s at Gate, HTX and KuCoin, during eight jumps of 5%. Read late, repeated and missing acknowledgments | 6,600 of 6,600 firm, and the same largest error of 21 bps as without handovers |
| KuCoin's 2 s | Read | They add to `Age`, and keep a quote from counting as current. They do not add to a delay that only the timestamp shows, so a response that is over 2 s late can look up to 2 s too new |
| Scanner | Read overflow, rounding and reads after a failure; 181,000 fuzz inputs | No difference from the general decoder |
| Socket | Read truncated frames, size limits, masking and close frames with the library's reader | Only SO423 |
| Reveal coding | Read full queues, reconnections, changes of the pair count, reuse of payloads and large replies; 317,000 fuzz inputs; its tests under the race detector | No queue drops a frame without closing its connection, so both references stay equal. The size is checked before any allocation |
| KE8 | Read a crash in 8 pairs that would count as outliers, and the reversals of a right book | The first needs narrow bounds, which frozen books no longer have. What remains is in the guarantees |
| SO211 | Read replicas that first appear late in the 4 minutes | After that time they count as orders. That is the documented case of small errors that make frozen books look active |

## Changed tests

`TestRefusedHandshakesBackOffAndHideTheURL` is as strict as before. The cap on `Retry-After` after status 429 rose from 5 to 10 minutes on purpose.
The test still requires exactly two attempts, and allows the same 80 attempts without the header in a longer time.

The six tests of [wrong-firm-prices.md](wrong-firm-prices.md) were compared with their diffs, and each change is justified.

| Test | Verdict |
|---|---|
| `TestOneVendorContinuesARateOnlyNearTheLastAgreement/crash` | Its input is also a hidden rise of the rate. It still requires bounds on both prices |
| `TestWildOutliersInOnePairLeaveBusyBooksPriced` | Its first two rounds are KE8's input. The successor keeps the input, and adds the estimate and a second case |
| `TestSampleCombinesLiveSources/outlier among three`, `TestVendorListedTwiceCountsOnce`, `TestSingleSourceOfARateHasOneVote` | Their first rounds are SO211's input. Each still requires the same firm price later, and the second still loses it when a vendor leaves |
| `TestBoundsContainTheTruePriceBesideOneArbitraryBook` | The limits are unchanged. Its shared helper now gives nine books, so it no longer covers a first start |
