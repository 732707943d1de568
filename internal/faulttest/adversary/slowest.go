package adversary

import (
	"context"
	"sync"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/faulttest/workload"
)

// maxNonFloodSize from each of 39 members takes 50 ms of a link of 100 Mbit/s.
const maxNonFloodSize = 16 << 10

// SlowestSearch looks for the rules with which the Byzantine members of a workload delay rounds most.
type SlowestSearch struct {
	Workload *workload.Workload
	// Topology names the links of the workload.
	Topology    string
	Seed        uint64
	WorkerCount int
	// RunCount, unless 0, ends the search before its context does.
	RunCount int
	// OmitsFloods leaves out repeated and oversized messages, which can saturate a link whatever the protocol does.
	OmitsFloods bool
	// Start holds attacks whose rules the search tries first.
	Start []*Attack
	// Report receives each attack that is slower than all before, and each that violates an invariant,
	// which has no measurement. Its error ends the search.
	Report func(attack *Attack, measurement *workload.Measurement) error

	mutex    sync.Mutex
	runCount int
	elites   []candidate
}

// Measure runs the attack as a benchmark. A violation is an error.
func (a *Attack) Measure() (*workload.Measurement, error) {
	config, err := a.BuildConfig()
	if err != nil {
		return nil, err
	}
	config.Liveness = sim.LivenessNone
	return (&workload.Scenario{Config: config}).Measure()
}

// computeScore adds the 90th percentile of the price age to the mean. The maximum would select lucky draws
// of leaders instead of attacks. A round without prices counts as a period.
func (a *Attack) computeScore(m *workload.Measurement) (score float64) {
	ages := m.Samples[workload.PriceAge]
	for _, age := range ages {
		score += age / float64(len(ages))
	}
	return score + m.GetPercentile(workload.PriceAge, 90) +
		float64(m.Counts[workload.SkippedRounds]+m.Counts[workload.UnpricedRounds])*float64(a.Period.Milliseconds())
}

// Run searches until ctx ends, and returns the slowest attack, shrunk to the rules that give 97% of its score, or nil.
func (s *SlowestSearch) Run(ctx context.Context) (slowest *Attack, runCount int, err error) {
	err = runWorkers(ctx, s.Seed, s.WorkerCount, func(_ context.Context, g *generator) (bool, error) {
		attack := s.drawAttack(g)
		measurement, err := attack.Measure()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runCount++
		isRunning := s.RunCount == 0 || s.runCount < s.RunCount
		if err != nil {
			attack.Comment = err.Error()
			return isRunning, s.Report(attack, nil)
		}
		added := candidate{attack, attack.computeScore(measurement)}
		isSlowest := len(s.elites) == 0 || added.score > s.elites[0].score
		s.elites = insertElite(s.elites, added)
		if isSlowest {
			err = s.Report(attack, measurement)
		}
		return isRunning, err
	})
	if len(s.elites) > 0 {
		best := s.elites[0]
		slowest = shrinkAttack(best.attack, listSimplifications, func(simpler *Attack) bool {
			if len(simpler.Faults) != len(best.attack.Faults) || len(simpler.Faulty) != len(best.attack.Faulty) {
				return false
			}
			measurement, err := simpler.Measure()
			return err == nil && simpler.computeScore(measurement) >= 0.97*best.score
		})
	}
	return slowest, s.runCount, err
}

func (s *SlowestSearch) drawAttack(g *generator) *Attack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.Start) > 0:
		g.Attack = *s.Start[0]
		s.Start = s.Start[1:]
		s.drawScenario(g)
	case len(s.elites) < eliteCount || g.drawChance(0.2):
		g.Attack = Attack{}
		s.drawScenario(g)
		if g.drawChance(0.5) {
			g.drawTacticRules(drawOne(g, tactics...))
		} else {
			g.drawRules()
		}
	default:
		g.Attack = *drawOne(g, s.elites...).attack
		for range 1 + g.IntN(3) {
			g.mutateRules(drawOne(g, s.elites...).attack)
		}
		if g.drawChance(0.15) {
			s.drawScenario(g)
		}
	}
	// Rules that last for the whole run stay effective in a longer one.
	attack := g.Attack
	attack.Rules = nil
	if s.OmitsFloods {
		attack.MaxForgedSize = maxNonFloodSize
	}
	for _, rule := range g.Rules {
		rule.From = 0
		rule.Until = 0
		rule.IsHeld = false
		if rule.On != SourceTimer && (!s.OmitsFloods || rule.RepeatCount == 0) {
			attack.Rules = append(attack.Rules, rule)
		}
	}
	return &attack
}

// drawScenario replaces everything but the forgeries by a new draw of the workload.
func (s *SlowestSearch) drawScenario(g *generator) {
	config := s.Workload.Draw(uint64(g.Uint32())).Config
	g.Attack = *g.adapt(&config)
	g.Topology = s.Topology
	if config.MaxClockOffset > 0 {
		g.ClockOffsets = config.ClockOffsets
	}
	for _, fault := range config.Faults {
		g.Faults = append(g.Faults, newFault(fault))
	}
}
