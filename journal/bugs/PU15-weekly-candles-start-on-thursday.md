# PU15: weekly candles started on Thursday

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestWeeklyCandlesStartOnMonday` (`internal/cli`)

**Cause.** Without `--from`, `oracle candles` aligned every interval to the Unix epoch, which is a Thursday.

**Fix.** Whole weeks are aligned to a Monday.
