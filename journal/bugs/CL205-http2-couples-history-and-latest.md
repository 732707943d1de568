# CL205: Over HTTP/2, reads of history stopped reads of the latest price

- **State:** partly fixed. At most 4 lists run at once, and on a link that is too slow for those, a latest read can still time out.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestHistoryOnASaturatedLinkStopsNoLatestRead`, `TestHungHistoryLeavesAConnectionForTheLatestRound` (`client`); `sdk/typescript/test/transport.test.ts`; expected failure: `TestKnownFourListsOnASlowLinkStopALatestRead` (`client`)

**Symptom.** After a firewall lost its state, Go's latest reads failed for 20 s beside one read of history a second. On a slow link, 32 such reads made them time out.

**Cause.** All reads shared one connection, which was congested, or dead and never idle.

**Fix.** The default transport uses HTTP/1.1 only. A caller's `HTTPClient`, such as a gateway's, is unchanged.

**What remains.** The tester's script with the firewall passes. In that with 32 readers at 3 Mbit/s, 2 of 7 latest reads still time out. The client does not adapt its concurrency to the link, and that was not attempted.

**Cost.** One TLS connection for each concurrent read.

## With history proofs

The text above describes 9cdf2d5. Go runs at most 4 lists at once instead of 32. The test models the link in virtual time; the script with a real link of 3 Mbit/s was not run again. See [the Go SDK on history proofs](../go-sdk-layers.md).
