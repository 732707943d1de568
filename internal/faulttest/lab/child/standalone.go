package child

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/node"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// Attack describes a Byzantine member outside any scenario.
type Attack struct {
	// Behaviors are those of package byzantine, and lie_api.
	Behaviors []string
	SkewBps   float64
	// Colluders are public keys in hex. The member's own key is implied.
	Colluders []string
	// MarketFile, if not empty, configures the market whose true prices skew shifts.
	MarketFile string
	// The member is honest before From and from Until on. A zero Until is never.
	From, Until time.Time
}

func (a *Attack) isActive() bool {
	now := time.Now()
	return !now.Before(a.From) && (a.Until.IsZero() || now.Before(a.Until))
}

func (a *Attack) buildPlan(own chain.MemberKey) (byzantine.Plan, error) {
	plan := byzantine.Plan{SkewBps: a.SkewBps, Colluders: []chain.MemberKey{own}}
	if !(a.SkewBps > -10_000) {
		return plan, fmt.Errorf("skew is %v bps, expected more than -10000", a.SkewBps)
	}
	for _, name := range a.Behaviors {
		if name == scenario.ForgeAPI {
			continue
		}
		behavior, err := byzantine.ParseBehavior(name)
		if err != nil {
			return plan, fmt.Errorf("%w or %s", err, scenario.ForgeAPI)
		}
		plan.Behaviors = append(plan.Behaviors, behavior)
	}
	for _, text := range a.Colluders {
		var key chain.MemberKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return plan, fmt.Errorf("colluder: %w", err)
		}
		if !slices.Contains(plan.Colluders, key) {
			plan.Colluders = append(plan.Colluders, key)
		}
	}
	return plan, nil
}

// loadTruePrices returns a function that looks pairs up by name, and abstains on those that the market lacks.
func loadTruePrices(marketFile string) (func(pairs []string) []chain.Price, error) {
	config, err := market.ReadConfig(marketFile)
	if err != nil {
		return nil, err
	}
	simulator, err := market.New(config)
	return func(pairs []string) []chain.Price {
		truth, prices := map[string]chain.Price{}, make([]chain.Price, len(pairs))
		for index, price := range simulator.TruePrices(time.Now()) {
			truth[simulator.Pairs()[index]] = price
		}
		for index, pair := range pairs {
			prices[index] = truth[pair]
		}
		return prices
	}, err
}

// RunByzantine runs the validator of any home as a faulty member until ctx ends, and returns how
// often each behavior fired.
func RunByzantine(ctx context.Context, homeDirectory string, attack Attack) (map[string]uint64, error) {
	h, err := home.Load(homeDirectory)
	if err == nil {
		err = h.RequireRole(home.RoleValidator)
	}
	if err != nil {
		return nil, err
	}
	plan, err := attack.buildPlan(h.Key.PublicKey())
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	firings := map[string]uint64{}
	for _, name := range attack.Behaviors {
		firings[name] = 0
	}
	// Colluders share the genesis time, and so make the same draws.
	config := byzantine.Config{Seed: uint64(h.Genesis.GenesisTimeMs)}
	config.CountFiring = func(behavior byzantine.Behavior) {
		mutex.Lock()
		defer mutex.Unlock()
		firings[string(behavior)]++
	}
	config.GetPlan = func(replica.Instant) byzantine.Plan {
		if attack.isActive() {
			return plan
		}
		return byzantine.Plan{}
	}
	if attack.MarketFile != "" {
		if config.GetTruePrices, err = loadTruePrices(attack.MarketFile); err != nil {
			return nil, err
		}
	}
	options := node.Options{NewMachine: func(member replica.Config, now replica.Instant) (replica.Machine, error) {
		return byzantine.New(config, member, now)
	}}
	if slices.Contains(attack.Behaviors, scenario.ForgeAPI) {
		options.WrapHandler = forger{h.Genesis.Committee, attack.isActive, func() { config.CountFiring(scenario.ForgeAPI) }}.wrapHandler
	}
	err = node.Run(ctx, h, options)
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(firings), err
}
