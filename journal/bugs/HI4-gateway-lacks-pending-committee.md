# HI4: a gateway behind a gateway lacked the pending committee for a period

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPendingCommitteeIsFetchedAgainBeforeTheNextRound` (`internal/gateway`)

`history/gateway_lacks_pending_committee`: `/v1/pairs` was 503 until the next round.

**Cause.** The request raced with the upstream's own fetch, and was repeated only with the next round.

**Fix.** A task retries it from every upstream, first after 25 ms. The round is still served first, so `/v1/pairs` can be 503 during the
fetch.
