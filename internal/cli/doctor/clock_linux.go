package doctor

import (
	"time"

	"golang.org/x/sys/unix"
)

func checkKernelClock() Finding {
	var timex unix.Timex // With Modes 0 the call only reads.
	switch state, err := unix.Adjtimex(&timex); {
	case err != nil:
		return newFinding(SeverityWarning, "cannot read the kernel's clock state: %v", err)
	case state == unix.TIME_ERROR:
		return newFinding(SeverityWarning, "the kernel reports an unsynchronized clock: run an NTP client")
	}
	return newFinding(SeverityOK, "synchronized, with an error of at most %s", time.Duration(timex.Maxerror)*time.Microsecond)
}
