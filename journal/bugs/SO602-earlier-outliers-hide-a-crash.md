# SO602: outliers of two sizes made every later move of their vendor count as noise

- **State:** fixed
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestEarlierOutliersHideNoFall` (`internal/feed`)

One vendor sent outliers by 1.5 and 10, and later showed a fall of 10% beside two frozen ones. 24 firm prices were 11% high.

A vendor with refuted errors in 8 pairs had every move within the doubled range of those errors ignored. That reputation across pairs is deleted (rule 1a). It costs firm prices beside a noisy vendor.

[The sound price rules](../sound-price-rules.md) have the measured costs.
