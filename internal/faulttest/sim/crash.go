package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Step is the step of a replica.Output during which the power fails.
type Step int

// The steps. StepNone lets the whole output complete.
const (
	StepNone Step = iota
	StepCommittees
	StepRounds
	StepRecords
	StepMessages
)

// DiskFault is what happens to the disk of a crashed node.
type DiskFault int

// The disk faults. Any number of nodes may have them, as far as admitForgetting allows.
const (
	DiskIntact DiskFault = iota
	DiskWiped
	// DiskRolledBack restores the state at the fault's start, so it needs a Trigger or a Delay.
	DiskRolledBack
	// DiskLogLost keeps the stored rounds.
	DiskLogLost
	// DiskHistoryTruncated loses the newest stored rounds, and keeps the log.
	DiskHistoryTruncated
)

// Trigger postpones a crash or a pause. The zero value does not.
type Trigger struct {
	Delay time.Duration
	// After waits, for at most two periods after Delay, for the node to send a message of this class.
	After Class
	// AfterPublication waits likewise for the node to store a round.
	AfterPublication bool
	// Height, unless 0, restricts After and AfterPublication to one height.
	Height uint64
	// IsShared makes the first node that is triggered take all the others with it.
	IsShared bool
}

func (t Trigger) getMaxDelay(period time.Duration) time.Duration {
	if t.After == 0 && !t.AfterPublication {
		return t.Delay
	}
	return t.Delay + 2*period
}

// trigger is a Trigger that is armed on one node.
type trigger struct {
	Trigger
	step Step
	fire func()
}

func (t *trigger) matchesOutput(output *replica.Output) bool {
	isHeight := func(height uint64) bool { return t.Height == 0 || t.Height == height }
	return slices.ContainsFunc(output.Rounds, func(published replica.Published) bool {
		return t.AfterPublication && isHeight(published.Round.Header.Height)
	}) || slices.ContainsFunc(output.Messages, func(envelope replica.Envelope) bool {
		class, _ := Classify(envelope.Message)
		return class == t.After && isHeight(envelope.Message.Height)
	})
}

// arm calls hit once for each node whose trigger fires.
func (t Trigger) arm(s *simulation, nodes []*node, step Step, hit func(n *node)) {
	if t.Delay > 0 {
		delay := t.Delay
		t.Delay = 0
		s.undoAfter(delay, func() { t.arm(s, nodes, step, hit) })
		return
	}
	groups := slices.Collect(slices.Chunk(nodes, 1))
	if t.IsShared {
		groups = [][]*node{nodes}
	}
	for _, group := range groups {
		isArmed := true
		armed := &trigger{Trigger: t, step: step}
		disarm := func(shouldHit bool) {
			if !isArmed {
				return
			}
			isArmed = false
			for _, n := range group {
				if n.trigger == armed {
					n.trigger = nil
				}
				if shouldHit {
					hit(n)
				}
			}
			s.activeFaultCount--
		}
		s.activeFaultCount++
		armed.fire = func() { disarm(true) }
		if t.After == 0 && !t.AfterPublication {
			armed.fire()
			continue
		}
		for _, n := range group {
			n.trigger = armed
		}
		s.schedule(s.now+2*s.config.Period, func() { disarm(false) })
	}
}

// Crash cuts the nodes' power, and restarts them when the fault ends.
type Crash struct {
	Trigger Trigger
	// Step interrupts the output that fires the trigger.
	Step Step
	Disk DiskFault
	// IsSilent leaves the peers' connections open until they time out.
	IsSilent bool
}

func (c Crash) apply(s *simulation, nodes []*node, duration time.Duration) {
	snapshots := map[*node]disk{}
	if c.Disk == DiskRolledBack {
		for _, n := range nodes {
			snapshots[n] = n.disk.takeSnapshot()
		}
	}
	c.Trigger.arm(s, nodes, c.Step, func(n *node) {
		s.result.CrashCount++
		s.lastDisturbance = max(s.lastDisturbance, s.now)
		n.downCount++
		s.stopNode(n, c.IsSilent)
		s.applyDiskFault(n, c.Disk, snapshots[n])
		s.undoAfter(duration, func() {
			n.downCount--
			s.startNode(n)
		})
	})
}

// Pause suspends the nodes. Their connections stay open and their inputs queue up, within a limit.
type Pause struct{ Trigger Trigger }

func (p Pause) apply(s *simulation, nodes []*node, duration time.Duration) {
	p.Trigger.arm(s, nodes, StepNone, func(n *node) {
		s.tracef(n, "pauses")
		n.pauseCount++
		s.undoAfter(duration, func() {
			s.tracef(n, "resumes")
			n.pauseCount--
			s.trimBacklog(n)
			s.wakeNode(n, s.now)
			s.maintainConnections(n)
		})
	})
}

// DiskFull fails every write. A node stops on the failure, and its supervisor restarts it.
type DiskFull struct{}

func (DiskFull) apply(s *simulation, nodes []*node, duration time.Duration) {
	for _, n := range nodes {
		n.diskFullCount++
		s.undoAfter(duration, func() { n.diskFullCount-- })
	}
}
