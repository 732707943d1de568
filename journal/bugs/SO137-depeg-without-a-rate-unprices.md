# SO137: a depeg with wide books unprices quiet direct pairs

- **State:** open. It has returned with interval fusion, which does not net the moves of a wide rate and its converted book. The report has bounds around the market, but is not firm.
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownDepegOfAWideRateWidensQuietDirectBooks`

A regression of SO105, which no release had. A move of a converted quote no longer counts if the known move of the rate cancels it.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
