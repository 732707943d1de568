# OP1292: after the approval of a listing's file, the status called every member disconnected

- **State:** fixed
- **Found by:** a model that tested the operator's tools on the real programs
- **Test:** `TestReplicaWithoutDocumentsReportsNoMissingMember` (`internal/home/admin`)

**How it showed.** For most of an epoch, `oracle committee status` printed "connected weight is 0" on a healthy network. The listing still took effect on time. Release 0.3.0 did not show it.

**Cause.** A file that alters no member is withheld from the replica until the end of the epoch. The replica lists the following members only while it has a document, and the status read the missing list as an empty one.

**Fix.** Without that list, the status reports no readiness.
