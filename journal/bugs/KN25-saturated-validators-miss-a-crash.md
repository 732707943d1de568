# KN25: in a crash, saturated validators give rounds without estimates

- **State:** partly fixed
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** `TestBacklogOfAStreamDelaysNoOtherGoroutine` and `TestLastBatchBeforeASampleIsShort` (`internal/feed/stream`), for the fixed part

**Symptom.** A crash is the peak load. With 120 validators on one overloaded machine, the streams expired in two rounds, which had no estimate, and the engine missed 743,332 liquidations. Only 2 of [10 loaded runs](../main-job.md#every-run) passed, and one missing estimate is untraced. The run on idle cores passed.

**Attempts.** A stream message [now costs less CPU time](../stream-decoding.md), but the loaded runs were not repeated. A longer grace for thin pairs was not tried. The uncounted reports are KP14.

**Fixed part.** All readers decode their batches at the same instants, and the runtime preempts each only after 10 ms, so the protocol and the sample waited behind them. The last batch before a sample also took longer than its lead of 20 ms.
Readers now yield about every millisecond, and that batch covers 40 ms. [Short periods](../short-periods.md#each-change-by-itself) has the gain.

**What remains.** A process that gets less CPU time than its streams need still falls behind, and they expire. Skipping the history of a backlog's messages would save about a third of that time, and would hide their extremes from the bounds. The loaded runs were not repeated.
