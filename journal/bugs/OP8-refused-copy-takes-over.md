# OP8: a refused copy that starts from a checkpoint takes over when the original restarts

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRefusedCopyWithoutHistoryDoesNotRedial`, `TestRefusalsDuringTheBootstrapSuspendTheNode` (`internal/node`)

**Symptom.** In `operator/refused_copy_takes_over_during_restart`, a home restored with a checkpoint kept dialing the peers that had refused it.
It connected while the original was down for 8 s, and signed. The original was then refused.

**Cause.** The fetch of the checkpoint's round runs its own transport, and only the monitor of the later transport excluded refusers.
The same mistake had a second form, which the first test's `genesis` case shows: a copy without a checkpoint knows only the genesis committee, in which
later members have no weight, so their refusals never counted.

**Fix.** A transport excludes every refuser from its start. The monitor lifts that only once a member of the known committee has accepted the process,
and the refusers hold at most a third. Refusals pass from the first transport to the second. The log and `wait_reason` name the other process.

**Rejected.** Exiting on the refusals: a service manager would start the copy again and again, and each start is a new chance to take over.
Retired keys could also stop a node that way.

**Cost.** A process that every reachable peer has refused stays out until it is restarted, also if those peers hold under a third.
