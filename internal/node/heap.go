package node

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
)

// The heap grows by about heapHeadroomBytes between collections. So a small heap is rarely
// collected, and what a flood keeps alive is not doubled (journal/cpu.md).
const (
	heapHeadroomBytes = 16 << 20
	minGCPercent      = 50
	// Above largeHeapBytes the committee's size and not a flood fills the heap, and CPU matters more.
	largeHeapBytes     = 80 << 20
	largeHeapGCPercent = 100
	// maxGCPercent also scales the runtime's minimum heap of 4 MiB.
	maxGCPercent = 400
)

// startGCTuning affects the whole process, unless GOGC is set.
var startGCTuning = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent()
	}
})

// updateGCPercent runs again after the next collection.
func updateGCPercent() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	runtimemetrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64() + samples[1].Value.Uint64()))
	runtime.AddCleanup(new(*byte), func(struct{}) { updateGCPercent() }, struct{}{})
}

func computeGCPercent(liveBytes uint64) int {
	if liveBytes > largeHeapBytes {
		return largeHeapGCPercent
	}
	return int(min(max(100*heapHeadroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
