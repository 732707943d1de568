# OP75, OP80: a host move onto a used home lost the current log

- **State:** fixed. A complete copy of a log is intact, whatever it overwrites.
- **Found by:** two independent testers (models). The first called it OP74, which was taken.
- **Test:** `TestCopyOverAnotherLogIsIntactOnlyIfItIsComplete` (`internal/store/wal`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `votes/move_back_loses_current_log` and `recovery/move_onto_used_host_loses_log`: validators failed over from a backup, stopped cleanly, and copied their homes back with `cp -a`.
The network halted with "an old copy of the log was written over a later one".

**Cause.** A regression of the fix of [OP70](OP70-live-copy-restored-in-place.md): the marker of any other log ID counted as later.

**Fix.** Another log's marker is ignored if the copy is from a clean stop, and the birth time in its identity file is later than the last opening of that other log. Both scripts pass.
With `--rehearsal`, where the destination has since run a home of another key, the second still halts: a marker names no key.

**Rejected.** Recording the IDs that a log has replaced: a home that is restored from the documented backup does not know them. Ignoring other IDs reopens OP70 for a replaced log.
Comparing the time of the clean stop would make a clock error of seconds enough to accept an old log.

**Cost.** The rule compares wall clocks. If they are wrong by more than the time from the old log's creation or last move to the new one's last opening, an old copy from a clean stop passes.
Such a copy also passes in an empty directory, which is open as [KP3](KP3-old-copy-of-the-log.md).
