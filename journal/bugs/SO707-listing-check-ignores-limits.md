# SO707: the automatic check of a listing ignored a vendor's ban, and ignores `min_interval`

- **State:** partly fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestProbeObeysTheBanOfTheRunningFeed`, `TestRunningFeedObeysTheBanThatAProbeHasReceived`, `TestKnownProbeIgnoresTheMinIntervalOfTheRunningFeed` (`internal/feed`)

**Symptom.** While a signed listing was open that the sources did not price, a validator requested a vendor every minute during its ban, and a source with `min_interval = "20s"` 9 s after its previous request.

**Cause.** The check runs a second feed, which knew nothing of the first.

**Fix.** The second feed starts with the first one's waits, for polls and streams. The first one's polls obey a `Retry-After` that the second has received.

**Still open.** Each feed keeps `min_interval` by itself, so a vendor can get twice that rate during a check, which takes up to 10 s.

| Option | Why it was not taken |
|---|---|
| Add the pairs to the running feed | A proposed pair can make a listed pair's symbol ambiguous, and changes the streams' subscriptions, so an unapproved listing could disturb real prices |
| One limiter for both feeds | A request of the check could delay the final poll of a round |
| Let the check use only the gaps between the running feed's polls | At a period of 1 s, vendors with an interval of 1 s leave no gap, so no listing would be approved |
| Pass the running feed's responses to the check | Some vendors answer only for the symbols in the request. This is the most promising option for the others |

These options were judged by reading, and not built.
