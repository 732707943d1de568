# CO200: after pauses in two consecutive rounds, a round was priced from a late sample

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPausesInConsecutiveRoundsCauseNoLateSample` (`internal/protocol/scenarios/pacing`)

**Symptom.** `two_pauses_price_late_sample`: all 4 validators pause for 24 s while the ticks of round 2 are in flight, and for 48 s with those of round 3. That round of 30 s had prices from 48 s after its timestamp.

**Cause.** The fix of [CO122](CO122-late-sample-after-restart.md) kept only the newest clock reading at each own commit. After the first pause that one was delayed too, so every peer looked 24 s slow.

**Fix.** One highest reading per member replaces the two of CO121 and CO122. Below the own clock, each own commit lowers it by at most 1% of the period, and one timely status restores it.
At a period of 8 s, the tester's script gave a price from 12.8 s after the timestamp before the fix, and `no_price` after it.

- *Agreement and progress.* Only the report's content changes.
- *Inclusion.* The own clock, and earlier readings of honest clocks of more than W/3, must have passed the deadline. A faulty member changes only its own reading.
- *Bound.* After a timely status, delays hide 1% of the period for each consecutive round without another. False statuses of a needed member hide as much as before.

**Rejected.** Without that decay, a member whose clock drifts ahead by a period would never report prices again.

**Cost.** If clocks of a third of the weight step back to over a period behind a member's, it reports no prices for 100 rounds per further period, by calculation, instead of for one round.
With clocks within `max_clock_skew`, that needs a period below twice that value.
