package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
)

// SizeClass is a range of genesis committee sizes, and its share of the seeds.
type SizeClass struct {
	MinMembers, MaxMembers int
	PerMillion             int
}

// SizeClasses favors small committees: a run's cost grows with the square of the size, and
// thresholds are easiest to hit exactly with few members.
var SizeClasses = []SizeClass{{4, 4, 560_000}, {5, 7, 400_000}, {8, 13, 36_000}, {14, 40, 3_800}, {41, 119, 150}, {120, 120, 50}}

// FirstRetentionSeed is the lowest seed in which nodes prune their rounds. The lower seeds keep the faults that tests name them for.
const FirstRetentionSeed = 1 << 32

// generator draws one Config.
type generator struct {
	*rand.Rand
	config    Config
	nodeCount int
	// maxDelay is the largest one-way delay of a healthy link.
	maxDelay time.Duration
	// faultRoundCount is the number of rounds in which faults start.
	faultRoundCount int
	// faulty holds the Byzantine, twinned and permanently stopped nodes.
	faulty []int
}

// Generate returns the random configuration of seed. A memberCount of 0 draws the size from SizeClasses.
func Generate(seed uint64, memberCount int) Config { return GenerateWithPeriod(seed, memberCount, 0) }

// GenerateWithPeriod is Generate with the given period and the deadline of overlapping rounds. A period of 0 is drawn from the seed.
func GenerateWithPeriod(seed uint64, memberCount int, period time.Duration) Config {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), config: Config{Seed: seed, CallsOperators: true}}
	if drawnCount := g.drawMemberCount(); memberCount == 0 {
		memberCount = drawnCount
	}
	g.faultRoundCount = 1 + g.IntN(3)
	g.drawCommittees(memberCount)
	g.drawTiming()
	if period != 0 {
		g.setPeriod(period)
	}
	g.drawApprovals()
	g.drawFaultyMembers()
	// Over long links, faulty members make the sequential price heights take longer than such a period.
	if period != 0 && period < 500*time.Millisecond && g.maxDelay > 100*time.Millisecond && len(g.faulty) > 0 {
		g.config.Liveness = LivenessProgress
	}
	for range g.IntN(8) {
		g.config.Faults = append(g.config.Faults, g.drawFault())
	}
	if g.drawChance(0.12) {
		g.config.Faults = append(g.config.Faults, g.drawLongAgreement()...)
	}
	if g.drawChance(0.4) {
		g.drawNeighborhood()
	}
	if g.drawChance(0.5) {
		g.config.MinJumpRounds = 2
	}
	if g.config.MinJumpRounds != 0 && g.drawChance(0.3) {
		g.config.Faults = append(g.config.Faults, g.drawLongOutage())
	}
	// Beside faulty members, a third of the weight may not roll back.
	if len(g.faulty) == 0 && g.drawChance(0.4) {
		for range drawOne(g, 1, 1, 2) {
			g.config.Faults = append(g.config.Faults, g.drawTruncation()...)
		}
	}
	if seed >= FirstRetentionSeed {
		// A jump over a few pruned rounds needs the answers of a quorum, which can take several short periods.
		if period != 0 {
			g.config.Liveness = LivenessProgress
		}
		for _, id := range g.drawNodes(drawOne(g, 1+g.IntN(g.nodeCount), g.nodeCount)) {
			g.config.Faults = append(g.config.Faults, Fault{Nodes: []int{id}, Effect: Retention{RoundCount: drawOne(g, 1, 1, 2, 4)}})
		}
	}
	return g.config
}

// drawNeighborhood puts at least four nodes so close together that some rely on the others as aggregators.
func (g *generator) drawNeighborhood() {
	neighbors := g.drawNodes(chain.MinMembers + g.IntN(g.nodeCount-chain.MinMembers+1))
	isNeighbor, getDelay := make([]bool, g.nodeCount), g.config.GetDelay
	for _, id := range neighbors {
		isNeighbor[id] = true
	}
	g.config.Jitter = min(g.config.Jitter, time.Millisecond)
	g.config.GetDelay = func(from, to int) time.Duration {
		if isNeighbor[from] && isNeighbor[to] {
			return 1 + getDelay(from, to)%(4*time.Millisecond)
		}
		return getDelay(from, to)
	}
}

func (g *generator) drawMemberCount() int {
	draw, index := g.IntN(1_000_000), 0
	for ; draw >= SizeClasses[index].PerMillion; index++ {
		draw -= SizeClasses[index].PerMillion
	}
	return SizeClasses[index].MinMembers + g.IntN(SizeClasses[index].MaxMembers-SizeClasses[index].MinMembers+1)
}

func (g *generator) drawChance(probability float64) bool { return g.Float64() < probability }

func (g *generator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(g.Int64N(int64(limit)))
}

func drawOne[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) drawNodes(count int) []int { return g.Perm(g.nodeCount)[:count] }

func (g *generator) drawCommittees(memberCount int) {
	changeCount := drawOne(g, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2)
	g.nodeCount = memberCount + drawOne(g, 0, 0, 0, 0, 0, 0, 0, 1)
	if changeCount > 0 {
		g.nodeCount = memberCount + drawOne(g, 0, 1, 1, 2, (memberCount+2)/3, min(memberCount, 8))
	}
	g.config.EpochRounds = drawOne[uint64](g, 1, 1, 2, 3)
	g.config.Committees = []Committee{{Weights: g.drawWeights(ListNodes(0, memberCount)), PairCount: 1 + g.IntN(3)}}
	for change := range changeCount {
		// The newest ids replace as many members as there are standbys.
		members := ListNodes(g.nodeCount-memberCount, g.nodeCount)
		if g.drawChance(0.5) {
			members = g.drawNodes(min(g.nodeCount, max(chain.MinMembers, memberCount-1+g.IntN(3))))
		}
		// A second change follows the first or competes with it. The pair count keeps the documents distinct.
		g.config.Committees = append(g.config.Committees,
			Committee{Weights: g.drawWeights(members), PairCount: 2*(1+g.IntN(2)) + change, Previous: g.IntN(change + 1)})
	}
}

// drawWeights gives members equal, small, long-tailed or near-overflow weights, each below a third.
func (g *generator) drawWeights(members []int) []uint64 {
	for {
		limit := drawOne(g, 1, 3, 10, 1000, chain.MaxTotalWeight/uint64(len(members)))
		isLongTailed := g.drawChance(0.3)
		weights := make([]uint64, g.nodeCount)
		var totalWeight uint64
		for _, member := range members {
			weights[member] = 1 + g.Uint64N(limit)
			if isLongTailed {
				weights[member] = 1 + limit/(2+g.Uint64N(uint64(len(members))))
			}
			totalWeight += weights[member]
		}
		if 3*slices.Max(weights) < totalWeight {
			return weights
		}
	}
}

func (g *generator) drawTiming() {
	c := &g.config
	g.maxDelay = drawOne(g, 2*time.Millisecond, 30*time.Millisecond, 120*time.Millisecond)
	delays := make([]time.Duration, g.nodeCount*g.nodeCount)
	for index := range delays {
		delays[index] = g.drawDuration(g.maxDelay)
	}
	nodeCount := g.nodeCount
	c.GetDelay = func(from, to int) time.Duration { return delays[from*nodeCount+to] }
	c.Jitter = drawOne(g, 0, g.maxDelay/10, g.maxDelay/2)
	c.Costs = drawOne(g, Costs{}, TypicalCosts, TypicalCosts, Costs{Sync: 10 * time.Millisecond})
	c.Period = drawOne(g, 30*time.Second, 30*time.Second, 10*time.Second+200*g.maxDelay)
	if g.drawChance(0.08) {
		c.Period = drawOne(g, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second)
		c.Liveness = LivenessProgress
	}
	// Honest clocks differ by less than one period, drift included.
	c.MaxClockOffset = drawOne(g, 0, 0, 50*time.Millisecond, c.Period/10, c.Period*45/100)
	c.MaxDriftPPM = drawOne[int64](g, 0, 100, 1000)
	c.StopsRetired = g.drawChance(0.5)
}

// setPeriod spreads the faults over more rounds, and lets the clocks be many periods apart.
func (g *generator) setPeriod(period time.Duration) {
	c := &g.config
	c.Period, c.Deadline, c.Liveness = period, max(period, chain.MinDeadline), LivenessDeadlines
	c.MaxClockOffset = drawOne(g, 0, 0, 50*time.Millisecond, period*45/100, 2*time.Second, 15*time.Second)
	c.EpochRounds *= drawOne[uint64](g, 1, 1, 4)
	g.faultRoundCount *= drawOne(g, 1, 4, 10)
}

func (g *generator) drawApprovals() {
	for committee := 1; committee < len(g.config.Committees); committee++ {
		// A handover takes at least three rounds, and the faults should reach it.
		g.faultRoundCount += 2 + int(g.config.EpochRounds)/2
		nodes := g.drawNodes(drawOne(g, g.nodeCount, g.nodeCount, g.nodeCount-1))
		g.config.Faults = append(g.config.Faults,
			Fault{At: g.drawDuration(g.config.Period * 3 / 2), Nodes: nodes, Effect: Approve{committee}})
	}
}

// admitFaulty adds id to the faulty nodes if they stay below a third of every committee.
func (g *generator) admitFaulty(id int) bool {
	isAdmitted := IsWithinBudget(g.config.Committees, func(node int) bool { return node == id || slices.Contains(g.faulty, node) })
	if isAdmitted {
		g.faulty = append(g.faulty, id)
	}
	return isAdmitted
}

func (g *generator) drawFaultyMembers() {
	c := &g.config
	// The rest of the seeds keep the fault budget for lost disks.
	if !g.drawChance(0.65) {
		return
	}
	byzantineShare := drawOne(g, 0, 0.5, 1, 1, 1)
	for _, id := range g.drawNodes(g.nodeCount) {
		switch {
		case !g.admitFaulty(id):
		case g.drawChance(byzantineShare):
			c.Byzantine = append(c.Byzantine, id)
		case g.drawChance(0.7):
			c.Twins = append(c.Twins, id)
		default:
			c.Faults = append(c.Faults, Fault{At: g.drawFaultTime(), Nodes: []int{id}, Effect: drawOne[Effect](g, g.drawCrash(), Pause{})})
		}
	}
	if len(c.Byzantine) > 0 {
		c.Plan = byzantine.Plan{SkewBps: drawOne(g, -5000.0, 30, 5000), FloodRate: 2}
		for _, index := range g.Perm(len(byzantine.Behaviors))[:drawOne(g, 1, 1, 2, 3, 5, len(byzantine.Behaviors))] {
			c.Plan.Behaviors = append(c.Plan.Behaviors, byzantine.Behaviors[index])
		}
	}
}
