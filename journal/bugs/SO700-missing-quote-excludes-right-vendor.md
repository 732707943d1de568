# SO700: a missing quote during discovery gave another asset a firm price

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestGroupsOfDiscovery` (`internal/feed`)

**Symptom.** Two vendors list the committee's asset at 1, and two another at 7. While one right vendor had an empty book, `oracle feed discover` excluded the other right one, and 7 became firm.

**Cause.** The winning group was compared with each opponent and each missing source alone, although they may agree. Its opponents were excluded even if it was not confirmed.

**Fix.** All missing sources count as members of each opposing group. A conflict writes exclusions only if its winner is confirmed, or if it has no winner. In that case two or more missing vendors are excluded too.
Otherwise it is flagged, and the entries stay. My first rule excluded nobody in a conflict beside a closed source, which was [SO752](SO752-closed-source-cancels-exclusions.md).

**Cost.** Two vendors without a price keep a pair `unconfirmed`.
