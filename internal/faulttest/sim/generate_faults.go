package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// drawLongOutage lets one node miss enough rounds for a jump.
func (g *generator) drawLongOutage() Fault {
	period := g.config.getDeadline()
	return Fault{At: g.drawFaultTime() + period/2, Duration: 2*period + g.drawDuration(3*period), Nodes: g.drawNodes(1),
		Effect: drawOne[Effect](g, g.drawCrash(), Pause{}, Partition{})}
}

// drawTruncation makes a quorum lose its newest rounds while their only holders are away. Those return after a restart has dropped them.
func (g *generator) drawTruncation() []Fault {
	period := g.config.Period
	var holders, losers []int
	for _, id := range g.drawNodes(g.nodeCount) {
		if IsWithinBudget(g.config.Committees, func(node int) bool { return node == id || slices.Contains(holders, node) }) {
			holders = append(holders, id)
		} else {
			losers = append(losers, id)
		}
	}

	snapshotAt, downtime := g.drawFaultTime(), g.drawDuration(drawOne(g, time.Second, period))
	lostAt := snapshotAt + period/2 + g.drawDuration(3*period)
	crash := Crash{Trigger: Trigger{Delay: lostAt - snapshotAt}, Disk: drawOne(g, DiskRolledBack, DiskRolledBack, DiskWiped)}
	absence := drawOne[Effect](g, Crash{}, Pause{}, Partition{})
	faults := []Fault{
		{At: snapshotAt, Duration: downtime, Nodes: losers, Effect: crash},
		{At: lostAt, Duration: downtime + 3*time.Second + g.drawDuration(4*period), Nodes: holders, Effect: absence},
	}
	if crash.Disk == DiskWiped {
		faults = append(faults, Fault{At: lostAt + downtime + g.drawDuration(time.Second), Nodes: losers, Effect: AcceptDataLoss{}})
	}
	// A power loss after the snapshot puts a whole incarnation among the lost rounds.
	if g.drawChance(0.4) {
		faults = append(faults, Fault{At: snapshotAt + g.drawDuration(period), Duration: g.drawDuration(period / 2),
			Nodes: ListNodes(0, g.nodeCount), Effect: Crash{}})
	}
	return faults
}

// drawLongAgreement keeps one seal, or one price block, undecided for about twenty views.
func (g *generator) drawLongAgreement() []Fault {
	roundTrip, everyone := max(2*g.maxDelay, 60*time.Millisecond), ListNodes(0, g.nodeCount)
	at := max(0, g.config.GetSampleTime(uint64(1+g.IntN(g.faultRoundCount)))-300*time.Millisecond)
	reorder := Reorder{Probability: drawOne(g, 0.3, 0.5), MaxDelay: drawOne[time.Duration](g, 3, 8, 20) * roundTrip,
		HoldsFinalization: true}
	faults := []Fault{{At: at, Duration: 80 * roundTrip, Nodes: everyone, Effect: reorder}}
	if g.drawChance(0.5) {
		// Without the finalize votes of the seal, the first fault has no price block to act on.
		faults[0].At += 300*time.Millisecond + g.drawDuration(8*g.maxDelay)
	}
	for range g.IntN(3) {
		faults = append(faults, Fault{At: at + g.drawDuration(40*roundTrip), Duration: g.drawDuration(4 * roundTrip),
			Nodes: g.drawNodes(1 + g.IntN(g.nodeCount)), Effect: g.drawCrash()})
	}
	return faults
}

// drawFaultTime favors the moments just after a sample time, when the protocol is at work.
func (g *generator) drawFaultTime() time.Duration {
	sampleTime := g.config.GetSampleTime(uint64(1 + g.IntN(g.faultRoundCount)))
	return max(0, sampleTime+drawOne(g, g.drawDuration(8*g.maxDelay), g.drawDuration(8*g.maxDelay), g.drawDuration(time.Second),
		-g.drawDuration(time.Second), -g.drawDuration(g.config.Period)))
}

func (g *generator) drawFaultDuration() time.Duration {
	return g.drawDuration(drawOne(g, 10*g.maxDelay, time.Second, 3*time.Second, g.config.Period/2, g.config.getDeadline(),
		3*g.config.getDeadline()))
}

func (g *generator) drawTrigger() Trigger {
	trigger := Trigger{IsShared: g.drawChance(0.4), AfterPublication: g.drawChance(0.15),
		After: drawOne(g, 0, 0, ClassCommit, ClassReveal, ClassReveal, ClassFrozen, ClassProposal,
			ClassNotarize, ClassNullify, ClassFinalize, ClassFence, ClassRestart, ClassRestartFinalize)}
	if g.drawChance(0.2) {
		trigger.Delay = g.drawFaultDuration()
	}
	return trigger
}

func (g *generator) drawCrash() Crash {
	crash := Crash{Trigger: g.drawTrigger(), Step: drawOne(g, StepNone, StepNone, StepCommittees, StepRounds,
		StepRecords, StepMessages, StepMessages),
		Disk: drawOne(g, DiskIntact, DiskIntact, DiskIntact, DiskIntact, DiskWiped, DiskRolledBack,
			DiskRolledBack, DiskLogLost, DiskHistoryTruncated),
		IsSilent: g.drawChance(0.5)}
	if crash.Disk == DiskRolledBack {
		crash.Trigger.Delay = g.drawFaultDuration()
	}
	return crash
}

// DrawFault returns a temporary fault of any kind that starts around one of the first roundCount sample times.
func DrawFault(random *rand.Rand, period time.Duration, nodeCount, roundCount int) Fault {
	return newFaultGenerator(random, period, nodeCount, roundCount).drawFault()
}

// DrawLongAgreement returns faults that keep one height of the first roundCount rounds undecided for many views.
func DrawLongAgreement(random *rand.Rand, period time.Duration, nodeCount, roundCount int) []Fault {
	return newFaultGenerator(random, period, nodeCount, roundCount).drawLongAgreement()
}

func newFaultGenerator(random *rand.Rand, period time.Duration, nodeCount, roundCount int) *generator {
	return &generator{Rand: random, config: Config{Period: period}, nodeCount: nodeCount, faultRoundCount: roundCount,
		maxDelay: 100 * time.Millisecond}
}

func (g *generator) drawFault() Fault {
	period := g.config.Period
	fault := Fault{At: g.drawFaultTime(), Duration: g.drawFaultDuration(),
		Nodes: g.drawNodes(drawOne(g, 1, 1+g.IntN(g.nodeCount), 1+g.IntN(g.nodeCount), g.nodeCount))}
	delay := g.drawDuration(drawOne(g, 4*g.maxDelay, time.Second, 4*time.Second))
	switch draw := g.IntN(100); {
	case draw < 30:
		fault.Effect = g.drawCrash()
	case draw < 38:
		fault.Effect = Pause{g.drawTrigger()}
	case draw < 53:
		partition := Partition{IsOneWay: g.drawChance(0.4)}
		if g.drawChance(0.3) {
			partition.Others = g.drawNodes(1 + g.IntN(g.nodeCount))
		}
		fault.Nodes = g.drawNodes(1 + g.IntN(g.nodeCount-1))
		fault.Effect = partition
	case draw < 73:
		fault.At = max(0, fault.At-time.Second)
		fault.Duration += period / 4
		fault.Effect = Reorder{Probability: drawOne(g, 0.1, 0.3, 0.5), MaxDelay: delay}
	case draw < 81:
		fault.Effect = Unreliable{LossProbability: drawOne(g, 0, 0.01, 0.1), DuplicationProbability: drawOne(g, 0, 0.2), MaxDelay: delay}
	case draw < 85:
		fault.Effect = SlowLinks{Delay: delay / 4, BandwidthMbit: drawOne(g, 0, 1.0)}
	case draw < 89:
		fault.Effect = ClockStep{Min: -g.drawDuration(2 * period), Max: g.drawDuration(2 * period)}
	case draw < 93:
		fault.Effect = SourceOutage{Pairs: []int{0, g.IntN(3)}}
	case draw < 95:
		fault.Effect = DiskFull{}
	case len(g.config.Twins) > 0:
		fault.Effect = SwapTwins{}
	default:
		fault.Effect = Disconnect{}
	}
	return fault
}
