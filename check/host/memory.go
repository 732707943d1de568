package host

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const memoryPollInterval = time.Second

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// readPeakMemory returns the most resident bytes that the kernel has counted for process, or 0 if it is nil or has exited.
func readPeakMemory(process *devnet.Process) int64 {
	if process == nil {
		return 0
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID()))
	select {
	case <-process.Done():
		return 0 // Another process may have its ID.
	default:
	}

	match := peakMemoryPattern.FindSubmatch(status)
	if match == nil {
		return 0
	}
	kibibytes, _ := strconv.ParseInt(string(match[1]), 10, 64) // The pattern matches only digits.
	return kibibytes << 10
}

// collectMemory logs each new peak of the node's honest processes, until ctx is canceled.
func (r *runner) collectMemory(ctx context.Context, current *node) {
	var loggedBytes int64
	for ctxtime.Sleep(ctx, memoryPollInterval) {
		if peakBytes := readPeakMemory(current.honestProcess.Load()); peakBytes > loggedBytes {
			loggedBytes = peakBytes
			r.appendLog(deploy.LogEntry{Network: current.network, Memory: &verify.Memory{Node: r.host.Name, PeakBytes: peakBytes}})
		}
	}
}
