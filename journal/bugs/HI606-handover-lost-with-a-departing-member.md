# HI606: a served handover stayed `unknown`, while its departing holder reported `retired`

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestDepartingMemberRetiresOnceTheMembersHoldItsCertificate` (`internal/protocol/replica`)

**How it showed.** `history/handover_lost_with_departing_member`: after a crash at a handover, only a departing member had its certificate. The new members answered `unknown` after 75 s, and the holder reported `retired`, so its operator could stop it.

**Cause.** The members asked only peers of their mesh, which the holder had left.

**Fix.** The departing committee [endorses](../endorsements.md) the handover. If it cannot, the members also ask every connected member of the base's committee.
A status lists the uncertified rounds of former committees. A former member sends the certificates that it holds, and reports `retired` only once members of more than a third lack none.

**Cost.** `retired` needs statuses from more than a third of the new committee. Each listed round adds about 4 bytes to a status, up to 32 rounds.
