# SO707: the automatic check of a listing ignored a vendor's ban, and ignores `min_interval`

- **State:** partly fixed. The check shares bans and `min_interval` with the running feed, except at a currency vendor whose polls leave no gap.
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestProbeObeysTheBanOfTheRunningFeed`, `TestRunningFeedObeysTheBanThatAProbeHasReceived`, `TestProbeSharesTheMinIntervalOfTheRunningFeed`, and the expected failure `TestKnownProbeWithItsOwnSymbolsExceedsMinIntervalAtAShortPeriod` (`internal/feed`)

**Symptom.** While a signed listing was open that the sources did not price, a validator requested a vendor every minute during its ban, and a source with `min_interval = "20s"` 9 s after its previous request.

**Cause.** The check runs a second feed, which knew nothing of the first.

**Fix.** The second feed starts with the first one's waits, for polls and streams. The first one's polls obey a `Retry-After` that the second has received.

The second feed also polls only in the first one's gaps of `min_interval`, and receives its responses. That combines the last two options below. A poll of the check can delay the poll of an unannounced sample by one interval.

**Still open.** Massive, OANDA and Tiingo answer only for the requested symbols. If the idle interval is under three times `min_interval`, which is below a period of about 11 s for an interval of 1 s, the check keeps its own limit for them.

| Option | Why it does not suffice |
|---|---|
| Add the pairs to the running feed | A proposed pair can make a listed pair's symbol ambiguous, and changes the streams' subscriptions, so an unapproved listing could disturb real prices |
| One limiter for both feeds | A request of the check could delay the final poll of a round |
| Let the check use only the gaps between the running feed's polls | At a period of 1 s, vendors with an interval of 1 s leave no gap, so no listing would be approved |
| Pass the running feed's responses to the check | Some vendors answer only for the symbols in the request. |

The first two options were judged by reading, and not built.
