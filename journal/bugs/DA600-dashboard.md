# DA600: the dashboard showed an outdated open candle in a halt, and has smaller faults (DA602 to DA606)

- **State:** partly fixed. DA603, DA604 and two parts of DA606 remain
- **Found by:** an independent tester (a model), in a browser, on 0.3.0
- **Test:** `sdk/typescript/test/dashboard/missing-data.test.ts`, with expected failures for DA603, DA604 and DA606

| ID | Symptom |
|---|---|
| DA600 | In a halt, the open candle lacks the last rounds before it, because `#refreshCandles` uses the latest round's time instead of the clock |
| DA602 | A gateway's "At risk" banner names no member, although `/v1/status` does |
| DA603 | A chart that starts in a halt omits the gap, and a gap in its middle has no label |
| DA604 | A removed pair is shown like one that never existed |
| DA605 | "Change" is empty if its base had no estimate |
| DA606 | An alert can cover the round controls, a candle chart logs a negative width, and the round field keeps its text after a link |

**Fixed.**

- DA600: the node's clock now also ends a refresh interval. The page requests candles only if a round has arrived since the last request.
- DA602: the alert named only `missing_members`, and now also names the other members that the round did not count. The tester's network was not rebuilt, so it is not known why that list was empty there.
- DA605: the cell says "No base".
- DA606: a column of the hidden line chart has a width of at least 0.

**Open.** DA603, DA604 and the round field of DA606 have expected failures. The label of a gap in the middle of a chart, and the alert that covers the controls, have no test.
