# CL205: Over HTTP/2, reads of history stopped reads of the latest price

- **State:** partly fixed. Reads of history that saturate the client's own link can still make a latest read time out.
- **Found by:** a tester of the clients (a model)
- **Test:** `TestReadsDoNotShareAnHTTP2Connection` (`client`); expected failure: `TestKnownHistoryOnASaturatedLinkStopsALatestRead`

**Symptom.** After a firewall lost its state, Go's latest reads failed for 20 s beside one read of history a second. On a slow link, 32 such reads made them time out.

**Cause.** All reads shared one connection, which was congested, or dead and never idle.

**Fix.** The default transport uses HTTP/1.1 only. A caller's `HTTPClient`, such as a gateway's, is unchanged.

**What remains.** The tester's script with the firewall passes. In that with 32 readers at 3 Mbit/s, 2 of 7 latest reads still time out. The client does not adapt its concurrency to the link, and that was not attempted.

**Cost.** One TLS connection for each concurrent read.
