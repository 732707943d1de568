# SO107: the errors of a continued rate and of its vendor add up

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorsOfAContinuedRateAndItsVendorDoNotAddUp` (`internal/feed`)

100.84 for 100. The bound of 50 bps took a continued rate as exact. Such a rate now has the bounds of its last agreement, extended to its present value. Keeping them in the margin caused SO139.
