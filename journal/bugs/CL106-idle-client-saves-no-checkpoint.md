# CL106: The checkpoint was not saved while no round arrived

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestIdleClientSavesItsCheckpointWithinAMinute` (`client`)

**Symptom.** Killed over 80 s after its last round, the liquidator restarted on the other branch without an alarm.

**Cause.** Only a round or a read started the save of each minute.

**Fix.** A save that is not due yet gets a timer. A crash still loses up to a minute of rounds, as the manual says.
