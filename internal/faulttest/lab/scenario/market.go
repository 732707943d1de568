package scenario

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/internal/market"
)

// NewMarketConfig returns the simulator's configuration. Its faults are those of ListMarketOccurrences, in order.
func (p *Plan) NewMarketConfig(genesisTime time.Time) market.Config {
	config := market.DefaultConfig()
	config.Seed, config.Pairs, config.Vendors, config.SourcesPerValidator = p.Seed, p.Network.Pairs, p.Market.Vendors, p.Market.SourcesPerValidator
	config.NoiseBps, config.VolatilityBps, config.PeggedFraction = p.Market.NoiseBps, p.Market.VolatilityBps, p.Market.PeggedFraction
	for _, o := range p.ListMarketOccurrences() {
		fault := market.Fault{Kind: o.Kind, Start: genesisTime.Add(o.Start), Duration: o.Duration, Vendors: o.Vendors,
			Probability: o.Probability, Factor: o.Factor, BiasBps: o.BiasBps, Pegged: o.Pegged}
		switch o.Kind {
		case VendorOutage:
			fault.Mode = o.Mode
		case VendorFreeze:
			fault.Timestamps, fault.PairFraction = o.Timestamps, o.PairFraction
		case PriceJump:
			fault.PairFraction = o.PairFraction
		}
		config.Faults = append(config.Faults, fault)
	}
	return config
}

// ListMarketOccurrences returns the occurrences that the market simulator applies.
func (p *Plan) ListMarketOccurrences() []*Occurrence {
	return p.FilterOccurrences(VendorOutage, VendorFreeze, VendorOutlier, VendorBias, PriceJump)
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
