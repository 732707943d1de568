# CL104: With a shared checkpoint file, a clean restart forgot the engine's branch

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestCloseKeepsACheckOfAHeaderThatANewerSharedCheckpointSupersedes` (`client`)

**Symptom.** The liquidator had settled on one branch since its last save. A command with the same file read the other branch. After SIGTERM, the liquidator continued there without an alarm.

**Cause.** A save discarded its own header if the file had a newer one, although nothing linked the two. Only the opposite order got a check.

**Fix.** The save adds its header to `FILE.pending`, so the next read asks for that round. TypeScript writes no file.

**Cost.** One more request in the process that follows such a save.
