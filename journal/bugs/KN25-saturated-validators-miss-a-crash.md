# KN25: in a crash, saturated validators give rounds without estimates

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Symptom.** A crash is the peak load. With 120 validators on one overloaded machine, the streams expired in two rounds, which had no estimate, and the engine missed 743,332 liquidations. Only 2 of [10 loaded runs](../main-job.md#every-run) passed, and one missing estimate is untraced. The run on idle cores passed.

**Attempts.** A stream message [now costs less CPU time](../stream-decoding.md), but the loaded runs were not repeated. A longer grace for thin pairs was not tried. The uncounted reports are KP14.
