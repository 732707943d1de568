package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// The fault kinds.
const (
	Crash         = "crash"
	Pause         = "pause"
	Partition     = "partition"
	Link          = "link"
	ClockSkew     = "clock_skew"
	Byzantine     = "byzantine"
	VendorOutage  = market.KindVendorOutage
	VendorFreeze  = market.KindVendorFreeze
	VendorOutlier = market.KindVendorOutlier
	VendorBias    = market.KindVendorBias
	PriceJump     = market.KindPriceJump
	Rotate        = "rotate"
	Upgrade       = "upgrade"
)

// Values of the keys disk, after, block and stop.
const (
	DiskKeep     = "keep"
	DiskWipe     = "wipe"
	DiskRollback = "rollback"
	DiskTorn     = "torn"
	DiskCorrupt  = "corrupt"

	AfterCommit   = "commit"
	AfterReveal   = "reveal"
	AfterNotarize = "notarize"
	AfterFinalize = "finalize"

	BlockSeal  = "seal"
	BlockPrice = "price"

	StopNever       = "never"
	StopRetired     = "retired"
	StopImmediately = "immediately"
)

// The Byzantine behaviors in addition to those of package byzantine.
const (
	// ForgeAPI serves forged rounds to clients.
	ForgeAPI = "lie_api"
	// ReportFrozen reports the true prices of the instant at which the fault started.
	ReportFrozen = "report_frozen"
)

// DefaultSkewBps is the shift of the behavior skew.
const DefaultSkewBps = 500

// Fault is one [[fault]] table.
type Fault struct {
	Kind         string            `toml:"kind"`
	Round        int               `toml:"round"`
	Offset       tomlfile.Duration `toml:"offset"`
	Duration     tomlfile.Duration `toml:"duration"`
	RepeatRounds int               `toml:"repeat_rounds"`
	LastRound    int               `toml:"last_round"`
	After        string            `toml:"after"`
	Block        string            `toml:"block"`
	Select       *Selector         `toml:"select"`

	// Each repetition draws Offset, Duration and Delay uniformly up to these, if they are set.
	MaxOffset   tomlfile.Duration `toml:"max_offset"`
	MaxDuration tomlfile.Duration `toml:"max_duration"`
	MaxDelay    tomlfile.Duration `toml:"max_delay"`

	Disk           string `toml:"disk"`
	RollbackRounds int    `toml:"rollback_rounds"`

	Sides  []Selector `toml:"sides"`
	OneWay bool       `toml:"one_way"`
	Bridge *Selector  `toml:"bridge"`

	Delay         tomlfile.Duration `toml:"delay"`
	Jitter        tomlfile.Duration `toml:"jitter"`
	BandwidthMbit float64           `toml:"bandwidth_mbit"`

	Min tomlfile.Duration `toml:"min"`
	Max tomlfile.Duration `toml:"max"`

	Behaviors []string `toml:"behaviors"`
	SkewBps   float64  `toml:"skew_bps"`

	Vendors      []int   `toml:"vendors"`
	Mode         string  `toml:"mode"`
	Timestamps   string  `toml:"timestamps"`
	PairFraction float64 `toml:"pair_fraction"`
	Probability  float64 `toml:"probability"`
	Factor       float64 `toml:"factor"`
	BiasBps      float64 `toml:"bias_bps"`
	SpreadBps    float64 `toml:"spread_bps"`
	Pegged       bool    `toml:"pegged"`

	Stop string `toml:"stop"`

	// Only the kinds of another Dialect have these.
	Regions []int  `toml:"regions"`
	Network string `toml:"network"`
}

// KeySet lists the keys of a kind of fault, separated by spaces.
type KeySet struct{ Required, Optional string }

var (
	commonKeys = KeySet{"kind round", "offset duration repeat_rounds last_round"}
	keysByKind = map[string]KeySet{
		Crash:     {"select", "disk rollback_rounds after block"},
		Pause:     {"select", "after block max_offset max_duration"},
		Partition: {"sides", "one_way bridge"},
		Link:      {"select", "delay max_delay jitter bandwidth_mbit"},
		ClockSkew: {"select", "min max"},
		Byzantine: {"select behaviors", "skew_bps"},
		Rotate:    {"select", "stop"},
		Upgrade:   {"duration", ""},
	}
)

// LosesDisk reports whether a crash leaves the node without some of its synced data.
func (f *Fault) LosesDisk() bool {
	return f.Disk == DiskWipe || f.Disk == DiskRollback || f.Disk == DiskCorrupt
}

// applyDefaultsAndValidate fills in the defaults of the keys that table lacks, and validates the fault.
func (f *Fault) applyDefaultsAndValidate(s *Scenario, table map[string]any, kinds map[string]KeySet) error {
	if err := f.checkKeys(table, kinds); err != nil {
		return err
	}
	setDefault(table, "disk", &f.Disk, DiskKeep)
	setDefault(table, "rollback_rounds", &f.RollbackRounds, 3)
	setDefault(table, "block", &f.Block, BlockSeal)
	setDefault(table, "skew_bps", &f.SkewBps, DefaultSkewBps)
	setDefault(table, "mode", &f.Mode, market.ModeError)
	setDefault(table, "timestamps", &f.Timestamps, market.TimestampsFrozen)
	setDefault(table, "pair_fraction", &f.PairFraction, 1)
	setDefault(table, "stop", &f.Stop, StopNever)
	setDefault(table, "last_round", &f.LastRound, max(f.Round, s.Rounds))
	setDefault(table, "max_offset", &f.MaxOffset, f.Offset)
	setDefault(table, "max_duration", &f.MaxDuration, f.Duration)
	setDefault(table, "max_delay", &f.MaxDelay, f.Delay)
	_, hasOffset := table["offset"]
	_, hasBlock := table["block"]
	_, hasDuration := table["duration"]
	switch {
	case f.MaxOffset.Duration < f.Offset.Duration || f.MaxDuration.Duration < f.Duration.Duration || f.MaxDelay.Duration < f.Delay.Duration:
		return errors.New("max_offset, max_duration and max_delay must be at least offset, duration and delay")
	case f.MaxDuration != f.Duration && !hasDuration:
		return errors.New("max_duration requires duration")
	case f.After != "" && (hasOffset || f.MaxOffset != f.Offset):
		return errors.New("after and offset exclude each other")
	case f.After == "" && hasBlock:
		return errors.New("block requires after")
	case f.Duration.Duration < 0 || hasDuration && f.Duration.Duration == 0 && f.Kind != PriceJump:
		return fmt.Errorf("duration is %s, expected a positive duration", f.Duration)
	case f.After != "":
		if err := checkChoice("after", f.After, AfterCommit, AfterReveal, AfterNotarize, AfterFinalize); err != nil {
			return err
		}
	}
	return errors.Join(
		tomlfile.CheckRange("round", f.Round, 1, s.Rounds),
		tomlfile.CheckRange("repeat_rounds", f.RepeatRounds, 0, maxRounds),
		tomlfile.CheckRange("last_round", f.LastRound, f.Round, maxRounds),
		tomlfile.CheckRange("rollback_rounds", f.RollbackRounds, 1, maxRounds),
		checkChoice("disk", f.Disk, DiskKeep, DiskWipe, DiskRollback, DiskTorn, DiskCorrupt),
		checkChoice("block", f.Block, BlockSeal, BlockPrice),
		checkChoice("stop", f.Stop, StopNever, StopRetired, StopImmediately),
		tomlfile.CheckRange("bandwidth_mbit", f.BandwidthMbit, 0, 1e6),
		tomlfile.CheckRange("skew_bps", f.SkewBps, -9999, 1e12),
		tomlfile.CheckRange("pair_fraction", f.PairFraction, 1e-9, 1),
		f.checkKindValues(),
	)
}

// drawTimes returns a copy of f with the times of one repetition.
func (f *Fault) drawTimes(random *rand.Rand) *Fault {
	draw := func(low, high tomlfile.Duration) time.Duration {
		return low.Duration + time.Duration(random.Uint64N(uint64(high.Duration-low.Duration)/uint64(time.Millisecond)+1))*time.Millisecond
	}
	drawn := *f
	drawn.Offset.Duration = draw(f.Offset, f.MaxOffset)
	drawn.Duration.Duration = draw(f.Duration, f.MaxDuration)
	drawn.Delay.Duration = draw(f.Delay, f.MaxDelay)
	return &drawn
}

func setDefault[T any](table map[string]any, key string, field *T, value T) {
	if _, isSet := table[key]; !isSet {
		*field = value
	}
}

func (f *Fault) checkKeys(table map[string]any, kinds map[string]KeySet) error {
	allKeys := maps.Clone(kinds)
	maps.Copy(allKeys, marketKeysByKind)
	keys, isKnown := allKeys[f.Kind]
	if !isKnown {
		return checkChoice("kind", f.Kind, slices.Sorted(maps.Keys(allKeys))...)
	}
	required := strings.Fields(commonKeys.Required + " " + keys.Required)
	allowed := slices.Concat(required, strings.Fields(commonKeys.Optional+" "+keys.Optional))
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(allowed, key) {
			return fmt.Errorf("key %q does not apply to kind %q, which takes %s", key, f.Kind, strings.Join(allowed, ", "))
		}
	}
	for _, key := range required {
		if list, isList := table[key].([]any); table[key] == nil || isList && len(list) == 0 {
			return fmt.Errorf("kind %q requires the key %q", f.Kind, key)
		}
	}
	return nil
}

func (f *Fault) checkKindValues() error {
	for index, name := range f.Behaviors {
		if _, err := byzantine.ParseBehavior(name); err != nil && name != ForgeAPI && name != ReportFrozen {
			return fmt.Errorf("behaviors[%d]: %w, %s or %s", index, err, ForgeAPI, ReportFrozen)
		}
	}
	switch f.Kind {
	case Link:
		if min(f.Delay.Duration, f.Jitter.Duration) < 0 || f.MaxDelay.Duration+f.Jitter.Duration == 0 && f.BandwidthMbit == 0 {
			return fmt.Errorf("delay is %s, jitter %s and bandwidth_mbit %v, expected none negative and one positive", f.Delay, f.Jitter,
				f.BandwidthMbit)
		}
	case ClockSkew:
		if f.Min.Duration > f.Max.Duration || f.Min.Duration == 0 && f.Max.Duration == 0 ||
			max(-f.Min.Duration, f.Max.Duration) > 10_000*time.Hour {
			return fmt.Errorf("min is %s and max is %s, expected min <= max within 10000h, and not both 0", f.Min, f.Max)
		}
	}
	return nil
}
