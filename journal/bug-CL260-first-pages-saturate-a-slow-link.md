# CL260: concurrent last prices fail on a slow link, with healthy endpoints

- **State:** open. On a link of about 2 Mbit/s or less, some of 30 concurrent stale last prices fail as unavailable.
- **Found by:** an independent tester (a model)
- **Test:** the expected failure `TestKnownFirstPagesOfAllPairsAndEndpointsRunConcurrently` (`client`), which counts the concurrent pages

**How it shows.** `first_pages_saturate_link`: 30 pairs, 60 unpriced rounds, three healthy gateways, 2 Mbit/s. Up to 5 reads failed in Go, and up to 10 in TypeScript. Concurrent latest reads took up to 5 s. At c8897f3 none failed, and latest reads took under 0.7 s. One gateway suffices. At 5 Mbit/s all succeed.

**Cause.** Since the fix of [CL225](bug-CL225-hung-proof-outlasts-a-deadline.md), first pages bypass the endpoint's queue and are hedged. All of them share the link, and time out together.

**Fix to try.** Bound the concurrent first pages of a client, and start the timeout and the hedge delay only once a page is requested.
