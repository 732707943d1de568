# OP105: `doctor` printed nothing while the disk hung

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDiskProbeOfAHungDiskTimesOut` (`internal/cli/doctor`)

**How it showed.** `operator/doctor_hangs_on_hung_disk`: on a frozen file system, `doctor` had no output after 60 s.

**Cause.** The report waited for the disk's write probe, which had no timeout.

**Fix.** The probe fails after 20 s, and every finding is printed. The script also waits for the exit, and so still fails: the process does not end while the probe's system call is blocked in the kernel.

**Cost.** None.
