# SO80: two small outliers silence the only live vendor

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSmallEarlierErrorsExemptNoLargeMove` (`internal/feed`)

A regression of SO77, which no release had: 100 for 80 in 5 of 5 rounds. Three reversals of 50 bps excused any later distance, also at a healthy last trade. The wrong guess was that a narrow book which reverses is faulty, so that nothing it shows matters. A reversal now counts only if it rejected the other book, and excuses only prices within the range of those errors, widened by its width. No property faults the live vendor while the others freeze, which is why the seeds missed it.
