# CL71: History load made a validator omit `Oracle-Min-Round`

- **State:** fixed. KE15 applies to a slow disk, and to a flood of urgent requests.
- **Found by:** an independent tester (a model)
- **Test:** `TestSmallReadsOvertakeHistoryButNoUrgentStep` (`internal/api/httpserver`), `TestSmallRangesHaveTheirOwnPriority` (`internal/api`)

**Symptom.** While 240 connections read ranges of 16 prices from a validator of the other branch, half of its answers lacked the field, and 3 to 5 of 10 new TypeScript clients returned its price.

**Cause.** The read of `min_round` has 100 ms, and queued for the worker behind all small ranges, which were urgent too.

**Fix.** Small ranges have a priority between urgent steps and other history. In the tester's script, 10 of 10 answers now have the field, and 10 of 10 clients of each SDK raise the alarm.
