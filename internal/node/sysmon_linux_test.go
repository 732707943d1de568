package node

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSysmonThreadGetsTimerSlack(t *testing.T) {
	require.NoError(t, throttleSysmon())
	threadID, err := findSysmonThread()
	require.NoError(t, err)
	path := fmt.Sprintf("/proc/%d/timerslack_ns", threadID)
	if _, err := os.ReadFile(path); err != nil {
		t.Skip("reading the slack of another thread needs CAP_SYS_NICE:", err)
	}
	require.Eventually(t, func() bool {
		slack, _ := os.ReadFile(path)
		return string(slack) == fmt.Sprintln(sysmonTimerSlackNs)
	}, testTimeout, time.Millisecond)
}

// The test fails if a Go release starts a worker thread before the monitor thread.
func TestSysmonThreadRunsNoGoroutine(t *testing.T) {
	threadID, err := findSysmonThread()
	require.NoError(t, err)
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	var checked sync.WaitGroup
	checked.Add(threadCount)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			assert.NotEqual(t, threadID, unix.Gettid())
			checked.Done()
			checked.Wait()
		}()
	}
	checked.Wait()
}
