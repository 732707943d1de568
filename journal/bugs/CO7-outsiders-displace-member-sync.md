# CO7: outsiders' empty sync requests make a validator drop its members' requests

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestNonMemberJobsDoNotDisplaceTheJobOfAMember`, `TestMeshAndNonMemberJobsAlternate` (`internal/node`)

**Symptom.** In `core/outsider_requests_displace_member_sync`, 24 outsiders prolonged a halt from 0.3 s to between 15 and 67 s.

**Cause.** The fair scheduler fed one FIFO of 256 jobs, which dropped whoever came when it was full. Its server slept after each job, for at least a millisecond,
so it served a tenth of what the scheduler released.

**Fix.** The queue holds one job per peer, never drops one of the mesh, and serves the mesh and the outsiders in turn. The server sleeps only once its pauses add up to 2 ms.

**Cost.** None.
