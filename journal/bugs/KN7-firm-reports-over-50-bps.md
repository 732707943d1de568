# KN7: firm reports are over 50 bps off without a vendor fault

- **State:** open. The errors of single reports are traced. One certified error of 54 bps is not.
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Symptom.** In healthy simulations, one validator's firm reports were up to 63 bps off, and 77 bps with last trades. One of 7,262 certified prices was 54 bps off in a mass pause, before interval fusion.

**Cause.** [The reports](../sound-price-rules.md#not-fixed) of books were right at their final poll, 200 ms earlier, and a thin pair had jumped since. The errors of last trades are KE11. The certified error was never reproduced.

**Attempts.** None beyond the trace. The error of 95 bps with 4,000 polled books is SO303.
