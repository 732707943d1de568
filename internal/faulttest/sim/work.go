package sim

import (
	"reflect"
	"time"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The bounds on an honest node's work. They are far above what the protocol needs, and do not grow with time.
const (
	workWindow = 30 * time.Second
	// In one window a node may use baseCPU, which covers all non-members, and the two other amounts.
	baseCPU            = 2 * time.Second
	cpuPerMemberRound  = 20 * time.Millisecond
	cpuPerFaultyMember = 500 * time.Millisecond
	// A node's memory may reach baseMemory plus memoryPerMember.
	baseMemory      = 4 << 20
	memoryPerMember = 2 << 20
	// memoryCheckInterval is in windows, because the measurement walks all of a replica.
	memoryCheckInterval = 4
)

// The names in Result.Peaks.
const (
	PeakPriceAge          = "price age ms within budget"
	PeakFrames            = "frames to one peer in one step"
	PeakCPU               = "CPU ms in 30 s"
	PeakMemory            = "KiB of memory"
	PeakView              = "view"
	PeakSampleSpread      = "seconds between the samples of one round"
	PeakFailedHonestViews = "failed views under honest leaders"
	PeakTickLead          = "rounds that a tick is ahead"
)

func (s *simulation) notePeak(name string, value int) {
	if value > s.result.Peaks[name] {
		s.result.Peaks[name] = value
	}
}

// checkFrameCount requires that one step of an honest node does not make a peer close the connection as a flood.
func (s *simulation) checkFrameCount(n *node, output *replica.Output) {
	if n.isByzantine || len(output.Messages) < s.readLimits.FrameBurst/8 {
		return
	}
	counts := map[int]int{}
	limit := s.readLimits.FrameBurst + int(s.readLimits.FrameRate*s.readLimits.FloodTimeout.Seconds())
	for _, envelope := range output.Messages {
		for _, key := range envelope.To {
			id := GetKeyNode(key)
			counts[id]++
			s.notePeak(PeakFrames, counts[id])
			if counts[id] > limit {
				s.failf(InvariantBoundedWork,
					"node %s sends node %d more than %d frames in one step, which closes the connection", n.name, id, limit)
			}
		}
	}
}

func (s *simulation) checkMessageSize(n *node, message *wire.Message, byteCount int) {
	if limit := s.getSizeLimit(message); !n.isByzantine && byteCount > limit {
		s.failf(InvariantBoundedWork, "node %s sends %s of %d bytes, the receiver's limit is %d", n.name,
			GetType(message), byteCount, limit)
	}
}

// checkWork checks the CPU time of the window that ends now, and the memory of one node in turn.
func (s *simulation) checkWork(window int) {
	roundCount := max(1, workWindow/s.config.Period)
	limit := baseCPU + cpuPerMemberRound*time.Duration(s.idCount)*roundCount + cpuPerFaultyMember*time.Duration(len(s.config.Byzantine))
	for _, n := range s.nodes {
		if used := n.cpuTime - n.checkedCPUTime; !n.isByzantine {
			// Periods below the link delays keep a node busy by themselves.
			s.notePeak(PeakCPU, int(used.Milliseconds()))
			if used > limit && s.config.Liveness != LivenessProgress {
				s.failf(InvariantBoundedWork, "node %s uses %v of CPU in %v, the limit is %v", n.name, used, workWindow, limit)
			}
		}
		n.checkedCPUTime = n.cpuTime
	}
	if n := s.nodes[window/memoryCheckInterval%s.idCount]; s.config.Adversary != nil && window%memoryCheckInterval == 0 && n.isHealthy() {
		size := measureMemory(reflect.ValueOf(n.machine), map[uintptr]bool{})
		limit := baseMemory + memoryPerMember*s.idCount
		s.notePeak(PeakMemory, size>>10)
		if size > limit {
			s.failf(InvariantBoundedWork, "node %s holds %d KiB, the limit is %d KiB", n.name, size>>10, limit>>10)
		}
	}
	s.checkedEventCount = s.result.EventCount
	s.schedule(s.now+workWindow, func() { s.checkWork(window + 1) })
}

// measureMemory returns the bytes that value refers to, without the simulator's own objects and protobuf's type information.
func measureMemory(value reflect.Value, visited map[uintptr]bool) (size int) {
	switch kind := value.Kind(); kind {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		// A byte slice is counted for each reference: a real node decodes its own copy of each message.
		if kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 {
			return value.Len()
		}
		if value.IsNil() || visited[value.Pointer()] {
			return 0
		}
		visited[value.Pointer()] = true
	}
	switch value.Kind() {
	case reflect.Pointer:
		if target := value.Type().Elem(); target != reflect.TypeFor[disk]() && target.Name() != "MessageInfo" &&
			target != reflect.TypeFor[time.Location]() {
			size = int(target.Size()) + measureMemory(value.Elem(), visited)
		}
	case reflect.Interface:
		size = measureMemory(value.Elem(), visited)
	case reflect.Struct:
		for index := range value.NumField() {
			size += measureMemory(value.Field(index), visited)
		}
	case reflect.Slice:
		for index := range value.Len() {
			size += int(value.Type().Elem().Size()) + measureMemory(value.Index(index), visited)
		}
	case reflect.Array:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; index++ {
			size += measureMemory(value.Index(index), visited)
		}
	case reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			size += int(value.Type().Key().Size()+value.Type().Elem().Size()) + measureMemory(entries.Value(), visited)
		}
	}
	return size
}
