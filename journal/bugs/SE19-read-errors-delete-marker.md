# SE19: one start during I/O errors deleted the checkpoint marker

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestStartDuringReadErrorsHidesNoRoundAfterwards` (`internal/store`)

`serving/transient_eio_deletes_marker`: verified reads failed afterwards, as in SE2.

**Cause.** That of SE23: an unreadable store looked empty, and an empty store drops its marker. `StartAt` also deleted the marker after a
failed write.

**Fix.** Such a start keeps the marker, and `StartAt` deletes nothing.
