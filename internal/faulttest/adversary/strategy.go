package adversary

import (
	"maps"
	"slices"
)

// strategy is one way to draw the next attack of a Search.
type strategy struct {
	drawAttack func(g *generator)
	// share is its part of the simulator's events. On 120 members the cost of a run differs a hundredfold between strategies.
	share                float64
	runCount, eventCount int
}

func (s *Search) listStrategies() []*strategy {
	const variationShare, independentShare, tacticsShare = 0.4, 0.2, 0.4
	strategies := []*strategy{{drawAttack: s.drawVariation, share: variationShare},
		{drawAttack: s.drawIndependentRules, share: independentShare}}
	for _, selected := range tactics {
		drawAttack := func(g *generator) { g.drawTacticAttack(s.Size, selected) }
		strategies = append(strategies, &strategy{drawAttack: drawAttack, share: tacticsShare / float64(len(tactics))})
	}
	return strategies
}

// getDrawWeight divides share by the mean cost of a run.
func (s *strategy) getDrawWeight() float64 {
	return s.share * float64(s.runCount+1) / float64(s.eventCount+costAllowance)
}

// drawAttack returns the next attack, and the strategy that pays for it.
func (s *Search) drawAttack(g *generator) (*Attack, *strategy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var totalWeight float64
	var selected *strategy
	for _, candidate := range s.strategies {
		totalWeight += candidate.getDrawWeight()
		if g.Float64()*totalWeight <= candidate.getDrawWeight() {
			selected = candidate
		}
	}

	selected.drawAttack(g)
	attack := g.Attack
	return &attack, selected
}

func (s *Search) chargeStrategy(charged *strategy, eventCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	charged.runCount++
	charged.eventCount += eventCount
}

func (s *Search) drawIndependentRules(g *generator) {
	g.drawNetwork(s.Size)
	g.drawRules()
}

// drawVariation varies an attack that showed a feature or came close to a limit.
func (s *Search) drawVariation(g *generator) {
	if len(s.elites) == 0 {
		g.drawTacticAttack(s.Size, drawOne(g, tactics...))
		return
	}

	g.Attack = *s.drawParent(g)
	for range 1 + g.IntN(4) {
		if g.drawChance(0.25) {
			g.mutateNetwork(s.Size)
		} else {
			g.mutateRules(s.drawParent(g))
		}
	}
}

func (s *Search) drawParent(g *generator) *Attack {
	if g.drawChance(0.5) {
		return s.features[drawOne(g, s.corpus...)].attack
	}
	peak := drawOne(g, slices.Sorted(maps.Keys(s.elites))...)
	return drawOne(g, s.elites[peak]...).attack
}
