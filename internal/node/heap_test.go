package node

import (
	"os"
	"runtime"
	runtimemetrics "runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	if os.Getenv("GOGC") != "" {
		t.Skip("GOGC disables the tuning")
	}
	startGCTuning()
	collectAndReadPercent := func() uint64 {
		runtime.GC()
		samples := []runtimemetrics.Sample{{Name: "/gc/gogc:percent"}}
		runtimemetrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	live := make([]byte, 2*heapHeadroomBytes)
	require.Eventually(t, func() bool { return collectAndReadPercent() == minGCPercent }, testTimeout, time.Millisecond)
	runtime.KeepAlive(live)
	require.Eventually(t, func() bool { return collectAndReadPercent() > 100 }, testTimeout, time.Millisecond)
}

func TestGCPercentByLiveHeap(t *testing.T) {
	for liveMiB, expectedPercent := range map[uint64]int{0: 400, 8: 200, 16: 100, 60: 50, 200: 100} {
		require.Equal(t, expectedPercent, computeGCPercent(liveMiB<<20), "%d MiB", liveMiB)
	}
}
