# CL600, CL606, PU10, US608, US609: a range ended early without an error

- **State:** fixed
- **Found by:** three independent testers (models), on the released programs
- **Test:** `TestRangeThatMayLackRoundsEndsWithAnError`, `TestRangeContinuesAtTheEndpointThatHasItsRounds`, `TestRangeOfAMisspelledPairIsNotListed` (`client`); `TestHistoryByTimeNamesTheGapsAtItsEnds`, `TestRangeBeyondAStaleRoundIsPrintedAndFails` (`internal/cli`); `sdk/typescript/test/series.test.ts`

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| CL600 | The verified history had 4 of 15 rounds | It ended at a stale latest round, and discarded that error | One rule ends all four ranges of each SDK |
| CL606 | Candles ended where the first gateway was cut off | A last page counted as the end, whatever the client had verified | A page that ends before the newest verified round is a failure of its endpoint |
| PU10 | Empty candles came from a gateway without old rounds | An incomplete candle was a success | The next endpoint is asked, and the fullest candle is the fallback |
| US608 | `oracle history` by time omitted the gap at its end | The end time became the last published round | The command also covers the rounds that were due in the range |
| US609 | A misspelled pair was `unavailable`, or an empty list | The node's refusal is unsigned | The committees confirm it |

Two leads of the same testers are fixed with them. `oracle watch --count 1` exited with 0 after a stale latest round, and Go's history was `pruned` if it began exactly at an endpoint's first round.

**The rule.** A range ends without an error only at a later round, or at a current latest round. Two other rules were rejected. To require a later round always, as an average does, fails every range that ends at `now`.
To fail only at a stale round leaves up to 75 s in which a window that has ended silently lacks rounds. So a window that has ended also fails if a round that was due in it is over 5 s late.

**Cost.** Candles and the unverified history read the latest round first, unless the checkpoint is already later than the range.
The search for a complete candle first had no limit of its own, and `make faultproxy` (restarts, seed 31) took 13 s beside a slow endpoint. It now ends after half a request timeout.
