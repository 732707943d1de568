# SO211: frozen replicas outvote a quiet book after a start without history

- **State:** partly fixed. Two vendors that are frozen behind 9 or more replicas each still set a firm price after a start without history. [Fewer replicas no longer do](../wrong-firm-prices.md#replicas-at-a-first-start-so211). [The complete rule](../look-alike-faults.md#many-frozen-replicas-so211) was built: beside one vendor that is wrong from the start, it left 0% of the results firm instead of 72.7%.
- **Found by:** an independent tester (a model)
- **Test:** `TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory`, `TestOutlierAtAFirstStartIsIgnoredAfterNineBooks`, and the expected failure `TestKnownManyFrozenReplicasEqualTwoActiveVendors` (`internal/feed`)

The rest of SO110: 100 for 80. Its rule applied only against a vendor with more distinct books. For its first 4 minutes, a quote now outvotes an initial dissent only with 9 books, or with exactly as many as the dissenter and no repetition. That widens SO143 to a wrong vendor that is quieter than the others.

**Failed attempt.** Without the exemption for equal numbers, one outlier among three busy polled vendors unpriced the first round, and `TestSampleCombinesLiveSources` and two other tests failed. That is the input of the rest.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.

## The two runs

The expected failure has two vendors that are frozen behind 12 replicas each, and two active ones beside a vendor that is wrong from the start. Their inputs are equal until a replica repeats, which takes as long as there are replicas.
Bounds from 80 to 100 are right in both. But a vendor that is wrong at a first start, as with a ticker of another asset, would then remove that pair's firm price and its liquidations for as long as it stays wrong.
Any limit on that time, or a longer memory of books, only raises the number 9. [All three were then measured](../look-alike-faults.md#many-frozen-replicas-so211).
