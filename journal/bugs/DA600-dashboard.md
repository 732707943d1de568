# DA600: the dashboard showed an outdated open candle in a halt, and has smaller faults (DA602 to DA606)

- **State:** fixed
- **Found by:** an independent tester (a model), in a browser, on 0.3.0
- **Test:** `sdk/typescript/test/dashboard/missing-data.test.ts`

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
- DA603: the chart knew only published rounds. It now takes each gap from the next round's `previous_round` and `incarnation`, shades it, and labels it if it is at least 14 pixels wide. Its axis starts with a leading gap.
- DA604: the page ignored the committee's `former_pairs`. A search now finds them, and they say "Removed".
- DA605: the cell says "No base".
- DA606: a column of the hidden line chart has a width of at least 0. The round field is cleared on each return to the latest round.
  While the pointer is on the prices, an alert takes its height from the tiles. A `ResizeObserver` failed at that, because the browser had already seen the rows leave the pointer.
