# HI7: a restart did not sync the transcripts of a killed process

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTranscriptAndEvidenceAreSyncedBeforeTheCallReturns` (`internal/store`), `TestOpenSyncsTheDirectoryOfEveryFile` (`internal/store`)

`history/transcript_unsynced_after_restart`: a power loss 12 s after a kill and a restart took three transcripts from every node.

**Cause.** The paths that awaited their sync were only in memory.

**Fix.** The deferred sync is deleted. Each file is synced before its rename, and its directory afterwards. A start syncs all directories,
for a kill between those steps. A transcript can now precede a round that an override drops, so a read also compares its reveals with the
header's counted members (`TestTranscriptOfADroppedBlockWithTheSameSealIsNotServed`).

**Cost.** A transcript of 120 members and 400 pairs takes 2.3 ms instead of 0.2 ms (median of 200 writes, ext4, 32 cores at a load of 40).
