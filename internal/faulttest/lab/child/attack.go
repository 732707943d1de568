package child

import (
	"net/http"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// attacker supplies package byzantine with the plan in force.
type attacker struct {
	*child
	market     *market.Market
	current    byzantine.Plan
	validUntil time.Duration
	// frozen is the active occurrence with report_frozen, or nil.
	frozen *scenario.Occurrence
}

func (c *child) newAttacker(config replica.Config, now replica.Instant) (_ replica.Machine, err error) {
	a := &attacker{child: c, validUntil: -scenario.Forever}
	if a.market, err = market.New(c.plan.NewMarketConfig(c.genesisTime)); err != nil {
		return nil, err
	}
	return byzantine.New(byzantine.Config{Seed: uint64(c.plan.Seed), GetPlan: a.getPlan, GetTruePrices: a.getTruePrices,
		CountFiring: a.countFiring}, config, now)
}

func (a *attacker) getPlan(replica.Instant) byzantine.Plan {
	at := a.getElapsed()
	if at < a.validUntil {
		return a.current
	}
	a.current, a.validUntil, a.frozen = byzantine.Plan{}, scenario.Forever, nil
	for _, o := range a.plan.FilterOccurrences(scenario.Byzantine) {
		if at < o.Start {
			a.validUntil = min(a.validUntil, o.Start)
		}
		if o.IsActive(at) {
			a.validUntil = min(a.validUntil, o.End)
			a.addOccurrence(o)
		}
	}
	return a.current
}

func (a *attacker) addOccurrence(o *scenario.Occurrence) {
	for _, node := range o.Nodes {
		if !a.plan.IsGateway(node) && !slices.Contains(a.current.Colluders, a.Keys[node]) {
			a.current.Colluders = append(a.current.Colluders, a.Keys[node])
		}
	}
	if !o.Selects(a.id) {
		return
	}
	for _, name := range o.Behaviors {
		behavior := byzantine.Behavior(name)
		switch name {
		case scenario.ReportFrozen:
			behavior, a.frozen, a.current.SkewBps = byzantine.Skew, o, 0
		case string(byzantine.Skew):
			a.frozen, a.current.SkewBps = nil, o.SkewBps
		}
		if name != scenario.ForgeAPI && !slices.Contains(a.current.Behaviors, behavior) {
			a.current.Behaviors = append(a.current.Behaviors, behavior)
		}
	}
}

func (a *attacker) getTruePrices([]string) []chain.Price {
	if a.frozen != nil {
		return a.market.TruePrices(a.genesisTime.Add(a.frozen.Start))
	}
	return a.market.TruePrices(time.Now())
}

func (a *attacker) countFiring(behavior byzantine.Behavior) {
	name := string(behavior)
	if behavior == byzantine.Skew && a.frozen != nil {
		name = scenario.ReportFrozen
	}
	// A delayed message can fire after its occurrence has ended.
	at := a.getElapsed()
	for _, o := range slices.Backward(a.attacks) {
		if o.Start <= at && slices.Contains(o.Behaviors, name) {
			a.countEffect(o, name)
			return
		}
	}
}

// wrapHandler applies lie_api.
func (c *child) wrapHandler(handler http.Handler) http.Handler {
	for _, o := range c.attacks {
		if slices.Contains(o.Behaviors, scenario.ForgeAPI) {
			isLying := func() bool { return o.IsActive(c.getElapsed()) }
			handler = forger{c.home.Genesis.Committee, isLying, func() { c.countEffect(o, scenario.ForgeAPI) }}.wrapHandler(handler)
		}
	}
	return handler
}
