//go:build !linux

package doctor

func checkKernelClock() Finding {
	return newFinding(SeverityWarning, "not checked: on this system that needs a running validator with a quorum of peers")
}
