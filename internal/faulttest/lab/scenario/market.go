package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/market"
)

// Market describes the simulated vendors, with the keys of a market file.
type Market struct {
	Model               string  `toml:"model"`
	Streams             bool    `toml:"streams"`
	Vendors             int     `toml:"vendors"`
	SourcesPerValidator int     `toml:"sources_per_validator"`
	NoiseBps            float64 `toml:"noise_bps"`
	VolatilityBps       float64 `toml:"volatility_bps"`
	PeggedFraction      float64 `toml:"pegged_fraction"`
	USDTVendors         []int   `toml:"usdt_vendors"`
	RateVendors         []int   `toml:"rate_vendors"`
	Spreads             string  `toml:"spreads"`
	LagMs               int     `toml:"lag_ms"`
	Activity            float64 `toml:"activity"`
	MaxQuietMs          int     `toml:"max_quiet_ms"`
	// Recordings start at the genesis time. Their paths are relative to the working directory.
	Recordings []market.Recording `toml:"recording"`
}

func newDefaultMarket() Market {
	defaults := market.DefaultConfig()
	return Market{Model: defaults.Model, Vendors: defaults.Vendors, SourcesPerValidator: defaults.SourcesPerValidator,
		NoiseBps:      defaults.NoiseBps,
		VolatilityBps: defaults.VolatilityBps, PeggedFraction: defaults.PeggedFraction, LagMs: defaults.LagMs, Activity: defaults.Activity,
		Spreads: defaults.Spreads}
}

// marketKeysByKind holds the fault kinds that the market simulator applies.
var marketKeysByKind = map[string]KeySet{
	VendorOutage:                {"vendors", "mode probability"},
	VendorFreeze:                {"vendors", "timestamps pair_fraction"},
	VendorOutlier:               {"vendors probability factor", "pair_fraction"},
	VendorBias:                  {"vendors bias_bps", "pair_fraction"},
	market.KindVendorHalt:       {"vendors", "pair_fraction"},
	market.KindVendorCancelOnly: {"vendors", "pair_fraction"},
	market.KindVendorDispersion: {"vendors spread_bps", "pair_fraction"},
	market.KindVendorDelist:     {"vendors", "pair_fraction"},
	market.KindVendorSpread:     {"vendors spread_bps", "pair_fraction"},
	market.KindVendorLag:        {"vendors delay", "timestamps probability"},
	market.KindVendorCache:      {"vendors delay", "timestamps"},
	market.KindVendorFlap:       {"vendors delay", "timestamps"},
	market.KindVendorClock:      {"vendors delay", ""},
	PriceJump:                   {"factor", "pair_fraction pegged"},
}

// NewMarketConfig returns the simulator's configuration. Its faults are those of ListMarketOccurrences, in order.
func (p *Plan) NewMarketConfig(genesisTime time.Time) market.Config {
	config, table := market.DefaultConfig(), &p.Market
	config.Seed = p.Seed
	config.Pairs = p.Network.Pairs
	config.ReplayStart = genesisTime
	// A conversion multiplies the probe by the measured USDT rate, and 0.1 bps of error in that rate reads as a second.
	config.Probe = len(table.USDTVendors) == 0
	config.Model, config.Streams, config.Vendors, config.SourcesPerValidator = table.Model, table.Streams, table.Vendors,
		table.SourcesPerValidator
	config.NoiseBps, config.VolatilityBps, config.PeggedFraction = table.NoiseBps, table.VolatilityBps, table.PeggedFraction
	config.LagMs, config.Activity, config.MaxQuietMs, config.Recordings = table.LagMs, table.Activity, table.MaxQuietMs, table.Recordings
	config.USDTVendors = table.USDTVendors
	config.RateVendors = table.RateVendors
	config.Spreads = table.Spreads
	for _, o := range p.ListMarketOccurrences() {
		fault := market.Fault{Kind: o.Kind, Start: genesisTime.Add(o.Start), Duration: o.Duration, Vendors: o.Vendors,
			Probability: o.Probability, Factor: o.Factor, BiasBps: o.BiasBps, SpreadBps: o.SpreadBps, Delay: o.Delay, Pegged: o.Pegged}
		// These keys have a default in every fault.
		optionalKeys := strings.Fields(marketKeysByKind[o.Kind].Optional)
		if slices.Contains(optionalKeys, "mode") {
			fault.Mode = o.Mode
		}
		if slices.Contains(optionalKeys, "timestamps") {
			fault.Timestamps = o.Timestamps
		}
		if slices.Contains(optionalKeys, "pair_fraction") {
			fault.PairFraction = o.PairFraction
		}
		config.Faults = append(config.Faults, fault)
	}
	return config
}

// NewMarket returns the simulator, after reading its recordings.
func (p *Plan) NewMarket(genesisTime time.Time) (*market.Market, error) {
	simulator, err := market.New(p.NewMarketConfig(genesisTime))
	if err != nil {
		return nil, fmt.Errorf("market.%w", err)
	}
	if pairCount := len(simulator.Pairs()); pairCount != p.Network.Pairs {
		return nil, fmt.Errorf("network.pairs is %d, but the recordings have %d", p.Network.Pairs, pairCount)
	}
	return simulator, nil
}

// ListMarketOccurrences returns the occurrences that the market simulator applies.
func (p *Plan) ListMarketOccurrences() []*Occurrence {
	return p.FilterOccurrences(slices.Collect(maps.Keys(marketKeysByKind))...)
}

func (p *Plan) validateMarket() error {
	config := p.NewMarketConfig(time.Unix(1, 0))
	for index, o := range p.ListMarketOccurrences() {
		if err := config.ValidateFault(config.Faults[index]); err != nil {
			return fmt.Errorf("fault[%d]: %w", o.FaultIndex, err)
		}
	}
	if err := config.Validate(); err != nil {
		return fmt.Errorf("market.%w", err)
	}
	return nil
}
