package market

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// The values of Fault.Kind. docs/reference/market.md describes them.
const (
	KindVendorOutage     = "vendor_outage"
	KindVendorFreeze     = "vendor_freeze"
	KindVendorHalt       = "vendor_halt"
	KindVendorCancelOnly = "vendor_cancel_only"
	KindVendorDispersion = "vendor_dispersion"
	KindVendorDelist     = "vendor_delist"
	KindVendorOutlier    = "vendor_outlier"
	KindVendorBias       = "vendor_bias"
	KindVendorSpread     = "vendor_spread"
	KindVendorLag        = "vendor_lag"
	KindVendorCache      = "vendor_cache"
	KindVendorFlap       = "vendor_flap"
	KindVendorClock      = "vendor_clock"
	KindPriceJump        = "price_jump"
)

// The values of Fault.Mode and Fault.Timestamps.
const (
	ModeError        = "error"
	ModeErrorBody    = "error_body"
	ModeBan          = "ban"
	ModeHang         = "hang"
	ModeGarbage      = "garbage"
	ModeOversized    = "oversized"
	ModeFlood        = "flood"
	ModeRestart      = "restart"
	TimestampsFrozen = "frozen"
	TimestampsFresh  = "fresh"
)

var outageModes = []string{ModeError, ModeErrorBody, ModeBan, ModeHang, ModeGarbage, ModeOversized, ModeFlood, ModeRestart}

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
	// Pairs selects by name instead.
	Pairs       []string          `toml:"pairs,omitempty"`
	Probability float64           `toml:"probability,omitempty"`
	Factor      float64           `toml:"factor,omitempty"`
	BiasBps     float64           `toml:"bias_bps,omitempty"`
	SpreadBps   float64           `toml:"spread_bps,omitempty"`
	Delay       tomlfile.Duration `toml:"delay,omitempty"`
	// Pegged makes a price jump or a dispersion select among the pegged pairs instead of the others.
	Pegged bool `toml:"pegged,omitempty"`
}

// ValidateFault checks one fault. New checks its pair names, and the vendors of a replay.
func (c Config) ValidateFault(fault Fault) error {
	if err := fault.checkKeys(); err != nil {
		return err
	}

	peggedCount := c.countPeggedPairs()
	selectsNoPair := fault.Pegged && peggedCount == 0 || !fault.Pegged && len(fault.Pairs) == 0 && peggedCount == c.Pairs
	switch {
	case fault.Start.IsZero():
		return fmt.Errorf("%s needs start", fault.Kind)
	case fault.Duration.Duration < 0:
		return fmt.Errorf("duration is %s, expected a positive duration", fault.Duration.Duration)
	case fault.Delay.Duration < 0 && fault.Kind != KindVendorClock:
		return fmt.Errorf("delay is %s, expected a positive duration", fault.Delay.Duration)
	case fault.Mode != "" && !slices.Contains(outageModes, fault.Mode):
		return fmt.Errorf("mode is %.50q, expected one of %s", fault.Mode, strings.Join(outageModes, ", "))
	case fault.Timestamps != "" && fault.Timestamps != TimestampsFrozen && fault.Timestamps != TimestampsFresh:
		return fmt.Errorf("timestamps is %.50q, expected frozen or fresh", fault.Timestamps)
	case !(fault.Factor >= 0) || math.IsInf(fault.Factor, 0):
		return fmt.Errorf("factor is %v, expected a positive number", fault.Factor)
	case len(fault.Pairs) > 0 && (fault.PairFraction != 0 || fault.Pegged):
		return fmt.Errorf("%s takes pairs, or pair_fraction and pegged, but not both", fault.Kind)
	case fault.Kind == KindPriceJump && selectsNoPair:
		return fmt.Errorf("pegged is %t, but %d of %d pairs are pegged", fault.Pegged, peggedCount, c.Pairs)
	}
	for _, err := range []error{
		tomlfile.CheckRange("pair_fraction", fault.PairFraction, 0, 1),
		tomlfile.CheckRange("probability", fault.Probability, 0, 1),
		tomlfile.CheckRange("bias_bps", fault.BiasBps, -9999, 1e9),
		tomlfile.CheckRange("spread_bps", fault.SpreadBps, 0, 1e9),
	} {
		if err != nil {
			return err
		}
	}
	if len(c.Recordings) > 0 {
		return nil
	}
	return checkVendorIndexes("vendors", fault.Vendors, c.Vendors)
}

func checkVendorIndexes(keyName string, vendors []int, vendorCount int) error {
	for _, vendor := range vendors {
		if err := tomlfile.CheckRange("an element of "+keyName, vendor, 0, vendorCount-1); err != nil {
			return err
		}
	}
	return nil
}

// faultKeys lists the keys of each kind, separated by spaces.
var faultKeys = map[string]struct{ required, optional string }{
	KindVendorOutage:     {"vendors mode", "probability"},
	KindVendorFreeze:     {"vendors timestamps", "pair_fraction pairs"},
	KindVendorHalt:       {"vendors", "pair_fraction pairs"},
	KindVendorCancelOnly: {"vendors", "pair_fraction pairs"},
	KindVendorDispersion: {"vendors spread_bps", "pair_fraction pairs pegged"},
	KindVendorDelist:     {"vendors", "pair_fraction pairs"},
	KindVendorOutlier:    {"vendors probability factor", "pair_fraction pairs"},
	KindVendorBias:       {"vendors bias_bps", "pair_fraction pairs"},
	KindVendorSpread:     {"vendors spread_bps", "pair_fraction pairs"},
	KindVendorLag:        {"vendors delay", "probability timestamps"},
	KindVendorCache:      {"vendors delay", "timestamps"},
	KindVendorFlap:       {"vendors delay", "timestamps"},
	KindVendorClock:      {"vendors delay", ""},
	KindPriceJump:        {"factor", "pair_fraction pairs pegged"},
}

func (f *Fault) checkKeys() error {
	keys, ok := faultKeys[f.Kind]
	if !ok {
		return fmt.Errorf("kind is %.50q, expected one of %s", f.Kind, strings.Join(slices.Sorted(maps.Keys(faultKeys)), ", "))
	}
	for _, key := range []struct {
		name  string
		isSet bool
	}{
		{"vendors", len(f.Vendors) > 0}, {"mode", f.Mode != ""}, {"timestamps", f.Timestamps != ""},
		{"pair_fraction", f.PairFraction != 0}, {"pairs", len(f.Pairs) > 0}, {"probability", f.Probability != 0}, {"factor", f.Factor != 0},
		{"bias_bps", f.BiasBps != 0}, {"spread_bps", f.SpreadBps != 0}, {"delay", f.Delay.Duration != 0}, {"pegged", f.Pegged},
	} {
		switch isRequired := slices.Contains(strings.Fields(keys.required), key.name); {
		case isRequired && !key.isSet:
			return fmt.Errorf("%s needs a non-zero value for %s", f.Kind, key.name)
		case key.isSet && !isRequired && !slices.Contains(strings.Fields(keys.optional), key.name):
			return fmt.Errorf("%s does not take the key %s", f.Kind, key.name)
		}
	}
	return nil
}
