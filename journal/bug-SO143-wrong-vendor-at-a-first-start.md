# SO143: a vendor that is wrong from a first start unprices quiet books

- **State:** open. After a start without history, quiet books outvote such a vendor only after 8 orders or 4 minutes; for a rate, its converted pairs wait too
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownVendorThatIsWrongFromTheStartUnpricesQuietBooks` (`internal/feed`)

The cost of SO110, which release 4f00945 does not have. The first orders of two quiet books are the input of frozen replicas. The fix stays, because a wrong price is worse.

**Failed attempt.** Streams were exempted once they had an order outside a gap. That priced the test, and reported 100 for 102 in `TestSevenFrozenReplicasSetNoPriceAfterAStartWithoutHistory`. Both tests serve the same books until the first sample, so any rule that prices one is wrong in the other.
