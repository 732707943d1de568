# SO77: a vendor with noisy errors unprices books that have few orders

- **State:** open. It has returned with the sound price rules, and its test is now an expected failure of SO83: 227 reports are not firm instead of at most 2. The account below precedes [those rules](../sound-price-rules.md).
- **Found by:** an independent tester (a model)
- **Test:** `TestNoisyVendorLeavesBooksWithFewOrdersPriced`, `TestTicksOfAWideBookMakeItNoNoisyVendor` (`internal/feed`)

42 of 90 results had no price, and now none. The exemption of SO40 needed an order within 1.25 s. A narrow book that reversed three steps which another did not follow now supersedes and contradicts nothing for that one. Removing the condition only from the final check left 25 of 90: the history had only the last 4 s of reversals, and larger errors still superseded. It now thins out older reversals. That version caused SO80.
