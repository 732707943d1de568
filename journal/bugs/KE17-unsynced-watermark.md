# KE17: gaps in durability after a power loss

- **State:** fixed
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestWritesOfTheWatermarkAreSynchronous` (`internal/store/wal`), `TestDamagedWatermarkDoesNotHideADamagedSlot` (`internal/store/wal`)

**How it showed.** By reading: if the watermark lagged after a power loss, damage to the last synced batch looked like a torn tail.

**Cause.** The watermark was left to the kernel's writeback.

**Fix.** It is written with `O_DSYNC` before a vote is sent. The entry's other two gaps are KP20 and KP18.

**Cost.** An append takes 0.14 to 0.16 ms instead of 0.07 to 0.08 ms: the medians of three alternating runs of `BenchmarkWrite/append/200`, on a loaded machine with 32 cores.
