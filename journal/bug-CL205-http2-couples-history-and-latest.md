# CL205: Over HTTP/2, reads of history stopped reads of the latest price

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestReadsDoNotShareAnHTTP2Connection` (`client`)

**Symptom.** After a firewall lost its state, Go's latest reads failed for 20 s beside one read of history a second. On a slow link, 32 such reads made them time out.

**Cause.** All reads shared one connection, which was congested, or dead and never idle.

**Fix.** The default transport uses HTTP/1.1 only. A caller's `HTTPClient`, such as a gateway's, is unchanged.

**Cost.** One TLS connection for each concurrent read.
