# SO143: a vendor that is wrong from a first start unprices quiet books

- **State:** assumption. Two vendors that are frozen behind replicas, beside a right one, give the same input. See [the equal inputs](../source-limits.md#equal-inputs).
- **Found by:** an independent tester (a model)
- **Test:** `TestVendorThatIsWrongFromTheStartEqualsFrozenReplicas`

The cost of SO110, which release 4f00945 does not have. The first orders of two quiet books are the input of frozen replicas. The fix stays, because a wrong price is worse.

**Failed attempt.** Streams were exempted once they had an order outside a gap. That priced the test, and reported 100 for 102 in `TestSevenFrozenReplicasSetNoPriceAfterAStartWithoutHistory`. Both tests serve the same books until the first sample, so any rule that prices one is wrong in the other.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
