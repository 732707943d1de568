# SO100: real dips between two polls make a healthy stream noisy

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDipsBetweenPollsMakeNoStreamNoisy` (`internal/feed`)

The exception for noisy vendors, which no release had, let two frozen polled books outvote a fall of 3%. A poll that had not observed a dip counted as refuting it. A poll now neither refutes a past move of a stream nor proves it noisy (SO134), and no quote refutes one from before its own gap.

Counting a vendor as noisy only beside books that were just updated failed: 51 results of `TestNoisyVendorLeavesBooksWithFewOrdersPriced` lost their price. Removing the exception has that effect too. The cost of this fix is that a noisy stream can unprice quiet polled books (SO83); it was not measured.
