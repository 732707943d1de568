# HI601b: a gap hid a stored handover, so no client could verify the fresh prices of that node (also OP600 and ST600)

- **State:** fixed
- **Found by:** three independent testers (models), on real processes
- **Test:** `TestHandoverInAGapIsServedAfterAStoredOne` (`internal/historysync`)

**How it showed.** `history/gap_hides_handovers`, `operator/gap_hides_handover` and `limits/gap_hides_handovers`: a gateway with one stored handover jumped over another. `/v1/handovers` and `/v1/pairs` were 503, and `oracle price` failed.

**Cause.** The API's index searched only the stored rounds, and used the saved handovers only before the first of those.

**Fix.** The index takes a handover whose round is absent from `Store.ListHandovers`, which the peers are served from too.

**Cost.** None.
