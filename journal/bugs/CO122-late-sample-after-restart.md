# CO122: the first round after a start is priced from samples that are periods late

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFirstRoundAfterAStartHasNoLateSample` (`internal/protocol/scenarios/pacing`)

**Symptom.** At a period of 4 s, all 4 validators restart, and pause for 13 s while the next ticks are in flight. That round had prices from 12.7 s after its timestamp. In the simulator, so had round 1 of a new network.

**Cause.** Statuses that wait in a socket look like slow clocks. The fix of KP21 therefore kept one reading per parent, but after a start it took that reading before any status.

**Fix.** Each member's highest reading since the own previous commit, or since the start, counts. By reading, that also covers a parent that is published after the delayed statuses. The tester's script passes.

- *Progress.* Only the report's content changes.
- *Inclusion.* The own clock, and honest clocks of more than W/3, must have passed the deadline. A clock that has stepped back counts as fast until the own next commit.
- *Bound.* Lateness stays hidden only if every status of a needed member in that interval was delayed or false, and then up to the spread of the clocks. [CO121](CO121-fast-clock-reports-no-prices.md) has the exception.

Two pauses in a row reached that bound, so [CO200](CO200-two-pauses-hide-a-late-sample.md) has replaced this rule.
