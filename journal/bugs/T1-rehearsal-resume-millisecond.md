# T1: the rehearsal counted a read after the resumption as one during the pause

- **State:** fixed
- **Found by:** a developer (a model), in a test run
- **Test:** `TestRehearsalOnADevnet` (`check/cmd/oracle-check`)

**How it shows.** Now and then: "VIOLATION of injection: 2 reads succeeded during crash and pause". The product was right.

**Cause.** The test read the clock in whole milliseconds for the end of the pause, and sent SIGCONT at once. An `Interval` includes its end,
and the resumed validator answered its queued reads within that millisecond. With SIGCONT aligned to the start of a millisecond, 1 of 12 runs failed,
with a read that arrived exactly at the end. In 300 pauses of a devnet's validator, 126 had a response in that millisecond, and none had an earlier one.

**Wrong guess.** That SIGSTOP takes effect late, for example during an fsync. In those 300 pauses, every thread had stopped within 17 ms, and the test allows 1 s.

**Fix.** SIGCONT waits for the end of that millisecond. The interval and the judge are unchanged. `oracle-check timeline` never had the error, because it ends the interval 100 ms earlier.
