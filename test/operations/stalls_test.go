package operations_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	stallProbeInterval = 10 * time.Millisecond
	// minStallDuration is below the time after which a validator with a period of 400 ms calls a silent vendor frozen.
	minStallDuration = 250 * time.Millisecond
	// stallRecoveryDuration covers the polls that show a vendor's next change.
	stallRecoveryDuration = time.Second
)

// stallMonitor records when this process did not run. Its vendors are then silent, so the validators rightly abstain.
type stallMonitor struct {
	mutex  sync.Mutex
	stalls []stall
}

type stall struct{ startedAt, endedAt time.Time }

func startStallMonitor(t *testing.T) *stallMonitor {
	monitor := new(stallMonitor)
	var probe sync.WaitGroup
	probe.Go(func() {
		for previous := time.Now(); ctxtime.Sleep(t.Context(), stallProbeInterval); {
			now := time.Now()
			if now.Sub(previous) >= minStallDuration {
				monitor.mutex.Lock()
				monitor.stalls = append(monitor.stalls, stall{previous, now})
				monitor.mutex.Unlock()
				t.Logf("the vendors stalled for %s until %s", now.Sub(previous), now.Format(time.StampMilli))
			}
			previous = now
		}
	})
	t.Cleanup(probe.Wait)
	return monitor
}

func (m *stallMonitor) affectsSample(sampleTime time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.stalls, func(s stall) bool {
		return sampleTime.After(s.startedAt) && sampleTime.Before(s.endedAt.Add(stallRecoveryDuration))
	})
}
