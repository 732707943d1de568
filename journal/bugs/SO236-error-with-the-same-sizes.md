# SO236: an error with the same sizes outvotes a wide book, or renews a book without an order

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestErrorWithTheSameSizesHidesNoEarlierMove` (`internal/feed`)

100.1 for 85 or 98.2, from two frozen vendors with one error each. The second fix of SO73 applied only in `isContradictedBy`, and only after an earlier order. `wasRejectedBy` and `isLeftBy` now use the same date, and without an earlier order that date is the first observation.

**Cost.** A quiet vendor with constant sizes needs one more order after a wide book has moved away from it. The remainder that SO73 states is unchanged.
