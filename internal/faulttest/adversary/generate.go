package adversary

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// faultRoundCount is the number of rounds in which faults and rules start.
const faultRoundCount = 3

// generator draws and changes one Attack. It replaces slices and maps instead of writing to them, so attacks can share them.
type generator struct {
	*rand.Rand
	Attack
}

func drawOne[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) drawChance(probability float64) bool { return g.Float64() < probability }

// drawDuration is uniform in the logarithm, to three digits.
func (g *generator) drawDuration(low, high time.Duration) time.Duration {
	for high > 2*low && g.drawChance(1-1/float64(getLevel(int(high/low)))) {
		high /= 2
	}
	low = max(low, high/2)
	return (low + time.Duration(g.Int64N(int64(high-low)+1))).Round(time.Millisecond)
}

func (g *generator) drawSubset(count, size int) []int {
	return slices.Sorted(slices.Values(g.Perm(count)[:size]))
}

// NetworkSize fixes parts of the generated networks. A zero field is drawn.
type NetworkSize struct {
	// MemberCount is the size of the genesis committee. The drawn sizes are 4 to 13.
	MemberCount int
	// PairCount also limits each node to sim.OrdinaryBandwidthMbit.
	PairCount int
}

// drawNetwork draws everything but the forgeries.
func (g *generator) drawNetwork(size NetworkSize) {
	memberCount := size.MemberCount
	if memberCount == 0 {
		memberCount = drawOne(g, 4, 4, 4, 5, 6, 7, 7, 7, 7, 8, 10, 10, 13)
	}
	base := sim.Generate(g.Uint64(), memberCount)
	g.Attack = Attack{Seed: uint64(g.Uint32()), Committees: base.Committees, EpochRounds: base.EpochRounds,
		Rounds: uint64(2 + 2*len(base.Committees)),
		Period: drawOne(g, append(slices.Repeat([]time.Duration{30 * time.Second}, 15), minDeadlinePeriod,
			minDeadlinePeriod, time.Second)...),
		Jitter: drawOne(g, 0, time.Millisecond, 10*time.Millisecond), Topology: drawOne(g, "lan", "wan5", "wan5", "cities30")}
	if len(g.Committees) == 1 && g.drawChance(0.6) {
		g.Committees = []sim.Committee{sim.NewCommittee(g.getNodeCount(), sim.ListNodes(0, memberCount))}
	}
	// Replies can fill a link only with large reports, and in proportion to the committee's size.
	if size.PairCount > 0 || g.drawChance(float64(memberCount)/200) {
		g.Committees[0].PairCount = cmp.Or(size.PairCount, 400)
		g.BandwidthMbit = sim.OrdinaryBandwidthMbit
	}
	for _, fault := range base.Faults {
		if _, isApproval := fault.Effect.(sim.Approve); isApproval {
			g.Faults = append(g.Faults, newFault(fault))
		}
	}
	g.drawFaultyMembers()
	if g.drawChance(0.4) {
		g.drawRegions()
	}
	if limit := drawOne(g, 0, 0, 0, 0, g.Period/100, g.Period/30, g.Period*49/100); limit > 0 {
		g.drawClockOffsets(limit)
	}
	for range drawOne(g, 0, 0, 0, 1, 1, 1, 2, 4) {
		g.addFault()
	}
	if g.drawChance(0.15) {
		for _, fault := range sim.DrawLongAgreement(g.Rand, g.Period, g.getNodeCount(), faultRoundCount) {
			g.Faults = append(g.Faults, newFault(fault))
		}
	}
}

// drawRegions crowds the nodes into a few regions, and the faulty members into the first of them.
func (g *generator) drawRegions() {
	regions := g.Perm(30)[:2+g.IntN(2)]
	for node := range g.getNodeCount() {
		g.Regions = append(g.Regions, drawOne(g, regions...))
		if slices.Contains(g.Faulty, node) {
			g.Regions[node] = regions[0]
		}
	}
}

// drawClockOffsets often gives the faulty members the fastest clocks, with which few honest ones can start a round.
func (g *generator) drawClockOffsets(limit time.Duration) {
	fastShare, areFaultyFast := drawOne(g, 0.15, 0.33), g.drawChance(0.5)
	for node := range g.getNodeCount() {
		offset := drawOne(g, -limit, g.drawDuration(time.Millisecond, 2*limit)-limit)
		if g.drawChance(fastShare) || areFaultyFast && slices.Contains(g.Faulty, node) {
			offset = limit
		}
		g.ClockOffsets = append(g.ClockOffsets, offset)
	}
}

// drawFaultyMembers usually uses the whole budget, some of it for members that are always down.
func (g *generator) drawFaultyMembers() {
	var chosen []int
	absentShare, skippedShare := drawOne(g, 0, 0, 0.4), drawOne(g, 0, 0, 0, 0, 0.5, 1)
	for _, node := range g.Perm(g.getNodeCount()) {
		isChosen := func(id int) bool { return id == node || slices.Contains(chosen, id) }
		if g.drawChance(skippedShare) || !sim.IsWithinBudget(g.Committees, isChosen) {
			continue
		}
		chosen = append(chosen, node)
		if len(g.Faulty) > 0 && g.drawChance(absentShare) {
			g.Faults = append(g.Faults, Fault{At: time.Second, Nodes: []int{node}, Crash: &sim.Crash{}})
		} else {
			g.Faulty = append(g.Faulty, node)
		}
	}
}

// addFault adds a fault of the simulator's generator. It may last for hours, hit one node after another, or separate only honest nodes.
func (g *generator) addFault() {
	fault := newFault(sim.DrawFault(g.Rand, g.Period, g.getNodeCount(), faultRoundCount))
	fault.At = fault.At.Round(time.Millisecond)
	fault.Duration = fault.Duration.Round(time.Millisecond) + time.Millisecond
	honest := slices.DeleteFunc(g.Perm(g.getNodeCount()), func(node int) bool { return slices.Contains(g.Faulty, node) })
	if split := 1 + g.IntN(len(honest)-1); fault.Partition != nil && g.drawChance(0.5) {
		fault.Nodes = honest[:split]
		fault.Partition = &sim.Partition{Others: honest[split:]}
	} else if g.drawChance(0.3) {
		fault.Nodes = honest[:1]
	}
	if (fault.Crash != nil || fault.Pause != nil || fault.Partition != nil) && g.drawChance(0.3) {
		fault.Duration = g.drawDuration(2*g.Period, max(4*g.Period, g.getMaxOutage()/drawOne[time.Duration](g, 1, 10, 10, 10)))
	}
	if fault.ClockStep == nil && !g.drawChance(0.1) {
		g.Faults = append(slices.Clip(g.Faults), fault)
		return
	}
	for _, node := range fault.Nodes[:min(len(fault.Nodes), 8)] {
		single := fault
		single.Nodes = []int{node}
		single.Duration = min(fault.Duration, g.Period)
		if fault.ClockStep != nil {
			step := drawOne(g, year, year, -year, fault.ClockStep.Min, fault.ClockStep.Max)
			single.ClockStep = &sim.ClockStep{Min: step, Max: step}
		}
		g.Faults = append(slices.Clip(g.Faults), single)
		fault.At += 4 * g.Period
	}
}

// getMaxOutage is 5 hours for 4 nodes. The cost of a run grows with its length and with the square of its size.
func (g *generator) getMaxOutage() time.Duration {
	return g.Period * time.Duration(max(4, 9600/g.getNodeCount()/g.getNodeCount()))
}

func (g *generator) drawForgeries() {
	g.RoundTrip = drawOne(g, append(slices.Sorted(maps.Keys(roundTripForgeries)), "", "zero")...)
	g.Prices = drawOne(g, append(slices.Sorted(maps.Keys(priceForgeries)), "", "", "")...)
}

func (g *generator) drawRules() {
	g.drawForgeries()
	g.Rules = nil
	if g.drawChance(0.4) {
		g.Rules = append(g.Rules, g.drawSplitRule())
	}
	for range 1 + g.IntN(8) {
		g.Rules = append(g.Rules, g.drawRule())
	}
}

// mutateRules changes one rule, or takes one from donor.
func (g *generator) mutateRules(donor *Attack) {
	g.Rules = slices.Clone(g.Rules)
	switch draw := g.IntN(100); {
	case draw < 35 || len(g.Rules) == 0:
		g.Rules = slices.Insert(g.Rules, g.IntN(len(g.Rules)+1), g.drawRule())
	case draw < 42 && len(donor.Rules) > 0:
		g.Rules = slices.Insert(g.Rules, g.IntN(len(g.Rules)+1), drawOne(g, donor.Rules...))
	case draw < 58 || len(g.Rules) > 10:
		index := g.IntN(len(g.Rules))
		g.Rules = slices.Delete(g.Rules, index, index+1)
	case draw < 62:
		g.drawForgeries()
	default:
		redraw := drawOne(g, g.drawFilter, g.drawWindow, g.drawNodes, g.drawTiming, g.drawTiming, g.drawField, g.drawField)
		redraw(&g.Rules[g.IntN(len(g.Rules))])
	}
}

// mutateNetwork changes the faults, the draws of leaders or the whole network.
func (g *generator) mutateNetwork(size NetworkSize) {
	switch draw := g.IntN(12); {
	case draw < 3 || len(g.Faults) == 0 && draw < 8:
		g.addFault()
	case draw < 5:
		index := g.IntN(len(g.Faults))
		g.Faults = slices.Delete(slices.Clone(g.Faults), index, index+1)
	case draw < 8:
		g.Faults = slices.Clone(g.Faults)
		// Packets that are held back for hours would fill the memory.
		if fault := &g.Faults[g.IntN(len(g.Faults))]; fault.Reorder == nil && fault.Unreliable == nil {
			fault.Duration = min(fault.Duration*drawOne[time.Duration](g, 2, 4, 16), g.getMaxOutage())
		}
	case draw < 10:
		g.Seed = uint64(g.Uint32())
	default:
		previous := g.Attack
		g.drawNetwork(size)
		g.Rules = previous.Rules
		g.RoundTrip = previous.RoundTrip
		g.Prices = previous.Prices
	}
}
