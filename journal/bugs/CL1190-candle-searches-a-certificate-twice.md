# CL1190: a verified candle at the base of a restart took 11 s beside a slow endpoint

- **State:** fixed in the Go SDK
- **Found by:** `make faultproxy`, after the fix of KN13
- **Test:** seeds 31, 50 and 89 of `TestGoSDKBesideAFaultyEndpoint/restarts` (`internal/faulttest/faultproxy`), with `-durations`

**How it showed.** The read had the right result, but exceeded two request timeouts.

**Cause.** A candle is now computed from every round. Both the search for its first round and the read of that round waited 2.5 s for another endpoint to supply the base's certificate.

**Fix.** `FindRoundAfter` needs only linked headers, and no longer searches for certificates. The slowest of 100 seeds then took 8.9 s on a saturated machine. Nobody else has reviewed this, and TypeScript ran only its 8 seeds.
By reading, TypeScript has no such search: its page of rounds starts at a time, so it looks for the certificate of each base once.
