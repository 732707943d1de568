# CO14: a log with a damaged slot and watermark passed as intact

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`)

**How it showed.** `core/damaged_log_passes_as_intact`: the member signed a second commit.

**Cause.** An invalid watermark was ignored, and the previous round's slot passed for the newest.

**Fix.** A log is created with its watermark, and is lost without a valid one. Only the unused log of an earlier release may lack it.

**Cost.** Damage to the watermark alone now loses the log.
