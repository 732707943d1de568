# CO603b: a restart on a handover proved served rounds `skipped` (also KN2)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRoundsBeforeTheRestartOfAnUncertifiedHandoverAreUnknown` (`internal/protocol/replica`), `TestUncertifiedHandoverFencesTheNextCommitteeUntilItsRestart` (`internal/protocol/signing`)

**How it showed.** `core/served_rounds_become_skipped`: one member crashed with the complete block of a handover, which the others decided as a dropped change. Two of those lost their disks.
The restart chose the complete block, and the new committee's first header, of incarnation 0, proved two served rounds skipped. [A review](../review-restarts.md) had derived this as KN2, and the assumption was widened instead.

**Cause.** A base that hands over did not pass its restart's number to the next committee, because that committee may already run on the handover's own certificate.

**Fix.** A member whose tip is a handover without its own certificate is fenced, and its lowest restart is the former committee's. So the next header either follows a restart of at least that number,
or an honest member holds the handover's certificate, and then no rival exists. In the first case the history leaf marks the handover as a base, so no SDK accepts its prices by ancestry.
KN2's second schedule, ticks that are echoed across a handover, was fixed as CO445.

Raising the next committee's incarnation directly would be simpler. But members that hold the certificate would sign in the old incarnation, and the two groups would certify the same round numbers.

A tester then broke the second case with two rollbacks: see [CO751](CO751-dropped-handover-is-certified-later.md).

**Cost.** One more restart after a crash in the round of a handover. That restart starts at once, because its round is already due.
