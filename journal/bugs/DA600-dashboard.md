# DA600: the dashboard shows an outdated open candle in a halt, and has smaller faults (DA602 to DA606)

- **State:** open
- **Found by:** an independent tester (a model), in a browser, on 0.3.0
- **Test:** None yet

| ID | Symptom |
|---|---|
| DA600 | In a halt, the open candle lacks the last rounds before it, because `#refreshCandles` uses the latest round's time instead of the clock |
| DA602 | A gateway's "At risk" banner names no member, although `/v1/status` does |
| DA603 | A chart that starts in a halt omits the gap, and a gap in its middle has no label |
| DA604 | A removed pair is shown like one that never existed |
| DA605 | "Change" is empty if its base had no estimate |
| DA606 | An alert can cover the round controls, a candle chart logs a negative width, and the round field keeps its text after a link |

No fix has been tried.
