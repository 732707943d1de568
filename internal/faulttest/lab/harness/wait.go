package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// recordCPUWait records, late in each period, how long validator id waited for a core. That tells
// an overloaded machine from a slow protocol.
func (h *harness) recordCPUWait(ctx context.Context, id int) {
	var lastPID int
	var lastWait time.Duration
	period := h.Plan.Network.Period.Duration
	for at := period * 7 / 10; !h.Plan.IsGateway(id) && ctxtime.Sleep(ctx, at-h.scheduler.GetElapsed()); at += period {
		h.manifestMutex.Lock()
		pid := h.nodes[id].getManifestEntry().PID
		h.manifestMutex.Unlock()
		wait := readCPUWait(pid)
		if pid == lastPID && wait > lastWait {
			h.writer.Write(history.Event{CPUWait: &history.CPUWait{Stamp: record.Stamp{Node: id, At: at},
				Ms: (wait - lastWait).Milliseconds()}})
		}
		lastPID, lastWait = pid, wait
	}
}

// readCPUWait sums the run queue time of a process's threads. A thread that has exited counts as 0.
func readCPUWait(pid int) (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range paths {
		var run, wait time.Duration
		statistics, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(statistics), &run, &wait)
		total += wait
	}
	return total
}
