// Package market simulates price vendors. The true prices, the quotes and the faults are pure
// functions of a Config and the wall clock, so simulators on different hosts agree.
package market

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/tomlfile"
)

const (
	configVersion  = 1
	maxVendorCount = 1000
	maxSourceCount = 32
	maxBps         = 2000
)

// Config is the content of a market file. Start from DefaultConfig.
type Config struct {
	Version int   `toml:"version"`
	Seed    int64 `toml:"seed"`
	// Pairs is the argument of the function Pairs.
	Pairs               int `toml:"pairs"`
	Vendors             int `toml:"vendors"`
	SourcesPerValidator int `toml:"sources_per_validator"`
	// NoiseBps is the standard deviation of a quote around the true price.
	NoiseBps float64 `toml:"noise_bps"`
	// VolatilityBps is the standard deviation of the true price over 30 s.
	VolatilityBps float64 `toml:"volatility_bps"`
	// PeggedFraction of the pairs have a constant true price and no noise.
	PeggedFraction float64 `toml:"pegged_fraction"`
	Faults         []Fault `toml:"fault,omitempty"`
}

// The values of Fault.Kind.
const (
	KindVendorOutage  = "vendor_outage"
	KindVendorFreeze  = "vendor_freeze"
	KindVendorOutlier = "vendor_outlier"
	KindVendorBias    = "vendor_bias"
	KindPriceJump     = "price_jump"
)

// The values of Fault.Mode and Fault.Timestamps.
const (
	ModeError        = "error"
	ModeHang         = "hang"
	ModeGarbage      = "garbage"
	TimestampsFrozen = "frozen"
	TimestampsFresh  = "fresh"
)

// Fault is one scheduled event. Keys that its Kind does not use must be zero.
type Fault struct {
	Kind  string    `toml:"kind"`
	Start time.Time `toml:"start"`
	// Duration is zero for a vendor fault without an end, and for an instant price jump.
	Duration tomlfile.Duration `toml:"duration,omitempty"`
	// Vendors count from 0.
	Vendors    []int  `toml:"vendors,omitempty"`
	Mode       string `toml:"mode,omitempty"`
	Timestamps string `toml:"timestamps,omitempty"`
	// PairFraction defaults to 1. Faults of one kind and fraction select the same pairs.
	PairFraction float64 `toml:"pair_fraction,omitempty"`
	Probability  float64 `toml:"probability,omitempty"`
	Factor       float64 `toml:"factor,omitempty"`
	BiasBps      float64 `toml:"bias_bps,omitempty"`
	// Pegged makes a price jump select among the pegged pairs instead of the others.
	Pegged bool `toml:"pegged,omitempty"`
}

// DefaultConfig returns a healthy market of 400 pairs.
func DefaultConfig() Config {
	return Config{
		Version: configVersion, Seed: 1, Pairs: 400, Vendors: 10, SourcesPerValidator: 3,
		NoiseBps: 5, VolatilityBps: 10, PeggedFraction: 0.05,
	}
}

// ReadConfig reads and validates a market file. Missing keys have the values of DefaultConfig.
func ReadConfig(path string) (Config, error) {
	config := DefaultConfig()
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	for index, fault := range config.Faults {
		// The decoder reads a date and time without an offset in the host's time zone.
		if fault.Start.Location() == time.Local {
			return Config{}, fmt.Errorf("%s: fault[%d]: start %s needs a UTC offset, such as Z", path, index, fault.Start.Format("2006-01-02T15:04:05"))
		}
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// WriteFile validates c and saves it for ReadConfig.
func (c Config) WriteFile(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	content, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}

// Validate returns an error that names the first invalid key and its value.
func (c Config) Validate() error {
	if c.Version != configVersion {
		return fmt.Errorf("version is %d, this release supports %d", c.Version, configVersion)
	}
	for _, err := range []error{
		tomlfile.CheckRange("pairs", c.Pairs, 1, chain.MaxPairs),
		tomlfile.CheckRange("vendors", c.Vendors, 1, maxVendorCount),
		tomlfile.CheckRange("sources_per_validator", c.SourcesPerValidator, 1, min(c.Vendors, maxSourceCount)),
		tomlfile.CheckRange("noise_bps", c.NoiseBps, 0, maxBps),
		tomlfile.CheckRange("volatility_bps", c.VolatilityBps, 0, maxBps),
		tomlfile.CheckRange("pegged_fraction", c.PeggedFraction, 0, 1),
	} {
		if err != nil {
			return err
		}
	}
	for index, fault := range c.Faults {
		if err := c.ValidateFault(fault); err != nil {
			return fmt.Errorf("fault[%d]: %w", index, err)
		}
	}
	return nil
}

// ValidateFault checks one fault against c's vendors and pairs.
func (c Config) ValidateFault(fault Fault) error {
	if err := fault.checkKeys(); err != nil {
		return err
	}
	for _, vendor := range fault.Vendors {
		if err := tomlfile.CheckRange("an element of vendors", vendor, 0, c.Vendors-1); err != nil {
			return err
		}
	}
	peggedCount := c.countPeggedPairs()
	switch {
	case fault.Start.IsZero():
		return fmt.Errorf("%s needs start", fault.Kind)
	case fault.Duration.Duration < 0:
		return fmt.Errorf("duration is %s, expected a positive duration", fault.Duration.Duration)
	case fault.Mode != "" && !slices.Contains([]string{ModeError, ModeHang, ModeGarbage}, fault.Mode):
		return fmt.Errorf("mode is %.50q, expected error, hang or garbage", fault.Mode)
	case fault.Timestamps != "" && fault.Timestamps != TimestampsFrozen && fault.Timestamps != TimestampsFresh:
		return fmt.Errorf("timestamps is %.50q, expected frozen or fresh", fault.Timestamps)
	case !(fault.Factor >= 0) || math.IsInf(fault.Factor, 0):
		return fmt.Errorf("factor is %v, expected a positive number", fault.Factor)
	case fault.Kind == KindPriceJump && (fault.Pegged && peggedCount == 0 || !fault.Pegged && peggedCount == c.Pairs):
		return fmt.Errorf("pegged is %t, but %d of %d pairs are pegged", fault.Pegged, peggedCount, c.Pairs)
	}
	if err := tomlfile.CheckRange("pair_fraction", fault.PairFraction, 0, 1); err != nil {
		return err
	}
	if err := tomlfile.CheckRange("probability", fault.Probability, 0, 1); err != nil {
		return err
	}
	return tomlfile.CheckRange("bias_bps", fault.BiasBps, -9999, 1e9)
}

var faultKeys = map[string]struct{ required, optional []string }{
	KindVendorOutage:  {required: []string{"vendors", "mode"}},
	KindVendorFreeze:  {required: []string{"vendors", "timestamps"}, optional: []string{"pair_fraction"}},
	KindVendorOutlier: {required: []string{"vendors", "probability", "factor"}},
	KindVendorBias:    {required: []string{"vendors", "bias_bps"}},
	KindPriceJump:     {required: []string{"factor"}, optional: []string{"pair_fraction", "pegged"}},
}

func (f *Fault) checkKeys() error {
	keys, ok := faultKeys[f.Kind]
	if !ok {
		return fmt.Errorf("kind is %.50q, expected vendor_outage, vendor_freeze, vendor_outlier, vendor_bias or price_jump", f.Kind)
	}
	for _, key := range []struct {
		name  string
		isSet bool
	}{
		{"vendors", len(f.Vendors) > 0}, {"mode", f.Mode != ""}, {"timestamps", f.Timestamps != ""},
		{"pair_fraction", f.PairFraction != 0}, {"probability", f.Probability != 0}, {"factor", f.Factor != 0},
		{"bias_bps", f.BiasBps != 0}, {"pegged", f.Pegged},
	} {
		switch isRequired := slices.Contains(keys.required, key.name); {
		case isRequired && !key.isSet:
			return fmt.Errorf("%s needs a non-zero value for %s", f.Kind, key.name)
		case key.isSet && !isRequired && !slices.Contains(keys.optional, key.name):
			return fmt.Errorf("%s does not take the key %s", f.Kind, key.name)
		}
	}
	return nil
}

func (c Config) countPeggedPairs() int { return int(math.Round(c.PeggedFraction * float64(c.Pairs))) }
