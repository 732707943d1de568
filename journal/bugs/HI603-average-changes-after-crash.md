# HI603: an average and a complete candle changed when a base's certificate arrived

- **State:** fixed only in that the answers which can change now say that they are provisional. They still change
- **Found by:** an independent tester (a model), on the released programs
- **Test:** `TestRoundsThatARestartMayHaveDroppedAreUnknown` (`internal/api`)

**Cause.** Both answers named the gap as `unknown`, but were documented as final.

**Fix.** Such a candle is not `complete`, so the SDKs also ask the other endpoints for it, and such an average has `provisional`. The SDKs' averages already failed with their gap.
A JSON stream still omits the base, which the next round's `previous_round` shows.
No node can give the later answer before the certificate arrives, so the two answers still differ, and the tester's script, which compares them, still fails. Its first answer now says that it may change. [Endorsements](CO605-served-round-lost-with-one-disk.md) make such a base rare.

**Cost:** a candle whose base never gets a certificate stays incomplete.
