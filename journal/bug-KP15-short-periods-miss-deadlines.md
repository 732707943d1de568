# KP15: periods of a few seconds miss deadlines

- **State:** open. At periods of a few seconds, faulty members or a short outage make rounds late or skipped.
- **Found by:** `oracle-check` and the lab, run by a model
- **Test:** `TestKnownShortPeriodMissesDeadlines` (`internal/faulttest/sim`)

**Symptom.** In the simulator, at a period of 2 s and round trips of 320 ms, 3 of 10 members that equivocate and send bad reveals make 11 of 12 rounds late or skipped. Without them none is.

**Cause.** Each faulty leader adds a view, and a late round delays the next.

**Attempts.** The union view, forwarding, incumbents and bac781d reduced it; [union-view.md](union-view.md) argues that much less needs another design. Longer timeouts would make it worse. There was no time for a further attempt in the last round.
