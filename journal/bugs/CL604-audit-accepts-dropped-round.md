# CL604, CL607: an audit accepted a dropped round, and refused an orphan after a handover

- **State:** fixed
- **Found by:** an independent tester (a model), on the released programs
- **Test:** `TestAuditRefusesADroppedRoundAndAcceptsAnOrphanAfterAHandover` (`client`)

**Cause.** The audit related a bundle to the checkpoint only if its committee had retired, and then never for an orphan.

**Fix.** It also needs that proof if the checkpoint shows a restart after the bundle's anchor. With endpoints, it first advances the checkpoint.
An orphan's anchor is proven in the same way. The orphan itself is in no history, so the audit says if its signers have retired.

**Cost.** A bundle that was exported before a restart needs `--url` under a later checkpoint, even if that restart dropped nothing.
