# SE28: in a halt, `stale` of a read by time describes the present

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStaleOfAReadByTimeDoesNotChangeDuringAHalt` (`internal/api`)

In `time_read_is_stale_in_halt`, one `time_ms` was fresh, then stale, then fresh again. The answer for the latest round kept the age of a latest read. It now uses the requested time, and stays stale on a node that is catching up, or for a misdated round.
