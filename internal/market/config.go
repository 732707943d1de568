// Package market simulates price vendors, and replays recorded ones. The true prices, the quotes
// and the faults are pure functions of a Config and the wall clock, so simulators on different hosts agree.
package market

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const (
	configVersion  = 1
	maxVendorCount = 1000
	maxSourceCount = 32
	maxBps         = 2000
	maxLagMs       = 60_000
	maxQuietMs     = 86_400_000
	maxActivity    = 100
)

// The values of Config.Model.
const (
	// ModelNoise quotes a last trade that changes every 25 ms, with independent noise for each node.
	ModelNoise = "noise"
	// ModelBook quotes order books with the update rates, tick sizes and spreads of real venues.
	ModelBook = "book"
)

// The values of Config.Spreads.
const (
	// SpreadsReal gives four venues in five the wide books of a real exchange.
	SpreadsReal = "real"
	// SpreadsNarrow keeps every spread between 1 and 27 bps.
	SpreadsNarrow = "narrow"
)

// Config is the content of a market file. Start from DefaultConfig.
type Config struct {
	Version int    `toml:"version"`
	Seed    int64  `toml:"seed"`
	Model   string `toml:"model"`
	// Streams makes FeedConfig read the vendors over WebSocket instead of polling them.
	Streams bool `toml:"streams"`
	// APIs, if set, names the real vendors whose APIs FeedConfig reads. Vendor v has element v modulo their number.
	APIs []string `toml:"apis,omitempty"`
	// Pairs is the argument of the function Pairs.
	Pairs               int `toml:"pairs"`
	Vendors             int `toml:"vendors"`
	SourcesPerValidator int `toml:"sources_per_validator"`
	// NoiseBps is the standard deviation of a quote around the true price, in ModelNoise.
	NoiseBps float64 `toml:"noise_bps"`
	// VolatilityBps is the standard deviation of the true price over 30 s.
	VolatilityBps float64 `toml:"volatility_bps"`
	// PeggedFraction of the pairs have a constant true price and no noise.
	PeggedFraction float64 `toml:"pegged_fraction"`
	// USDTVendors list each USD pair in USDT instead, and do not list USDT-USD.
	USDTVendors []int `toml:"usdt_vendors,omitempty"`
	// RateVendors are polled by FeedConfig, and only for USDT-USD and USDC-USD.
	RateVendors []int `toml:"rate_vendors,omitempty"`
	// Spreads applies to ModelBook.
	Spreads string `toml:"spreads"`
	// LagMs bounds how far a vendor is behind the true price, in ModelBook. Each is at least half as far.
	LagMs int `toml:"lag_ms"`
	// Activity multiplies the update rates of ModelBook.
	Activity float64 `toml:"activity"`
	// MaxQuietMs, if not 0, is the longest time for which a book of ModelBook keeps its sizes.
	MaxQuietMs int `toml:"max_quiet_ms,omitempty"`
	// WidenThinPairs has no effect. The market files of earlier devnets have it.
	WidenThinPairs bool `toml:"widen_thin_pairs,omitempty"`
	// Probe makes the price of one pair encode the time, for Market.FindProbeTime.
	Probe bool `toml:"probe,omitempty"`
	// MonotonicClock makes the vendors ignore steps of the host's clock after New, as real ones do. Set it for tests that step
	// the clock (journal/final-check.md). It is off by default, because a suspended host would leave the vendors behind.
	MonotonicClock bool `toml:"monotonic_clock,omitempty"`
	// Recordings replace the generated pairs and vendors.
	Recordings []Recording `toml:"recording,omitempty"`
	// ReplayStart is when the recordings start. The default is the call of New.
	ReplayStart time.Time `toml:"replay_start,omitempty"`
	Faults      []Fault   `toml:"fault,omitempty"`
}

// Recording is a file that package recording reads.
type Recording struct {
	Path string `toml:"path"`
	// From is the recorded instant that is replayed at Config.ReplayStart. The default is the first quote.
	From time.Time `toml:"from,omitempty"`
}

// DefaultConfig returns a healthy market of 400 pairs.
func DefaultConfig() Config {
	return Config{
		Version: configVersion, Seed: 1, Model: ModelNoise, Pairs: 400, Vendors: 10, SourcesPerValidator: 3,
		NoiseBps: 5, VolatilityBps: 10, PeggedFraction: 0.05, Spreads: SpreadsReal, LagMs: 10, Activity: 1,
	}
}

// NewStreamingConfig returns a healthy market of 400 order books that validators read as streams.
func NewStreamingConfig() Config {
	config := DefaultConfig()
	config.Model = ModelBook
	config.Streams = true
	return config
}

// ReadConfig reads and validates a market file. Missing keys have the values of DefaultConfig,
// and the path of a recording is relative to the file.
func ReadConfig(path string) (Config, error) {
	config := DefaultConfig()
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	if err := tomlfile.Read(path, &config); err != nil {
		return Config{}, err
	}
	instants := map[string]time.Time{"replay_start": config.ReplayStart}
	for index, fault := range config.Faults {
		instants[fmt.Sprintf("fault[%d]: start", index)] = fault.Start
	}
	for index, recorded := range config.Recordings {
		instants[fmt.Sprintf("recording[%d]: from", index)] = recorded.From
		if recorded.Path != "" && !filepath.IsAbs(recorded.Path) {
			config.Recordings[index].Path = filepath.Join(directory, recorded.Path)
		}
	}
	for name, instant := range instants {
		// The decoder reads a date and time without an offset in the host's time zone.
		if instant.Location() == time.Local {
			return Config{}, fmt.Errorf("%s: %s %s needs a UTC offset, such as Z", path, name, instant.Format("2006-01-02T15:04:05"))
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

func (c Config) validateAPIs() error {
	for index, name := range c.APIs {
		switch {
		case findShape(name) < 0:
			return fmt.Errorf("apis[%d] is %.50q, expected the name of a simulated vendor, such as gate or oanda", index, name)
		case !c.Streams && (name == "bybit" || name == "coinbase"):
			return fmt.Errorf("apis[%d] is %q, which needs streams = true", index, name)
		}
	}
	return nil
}

// Validate returns an error that names the first invalid key and its value.
func (c Config) Validate() error {
	if c.Version != configVersion {
		return fmt.Errorf("version is %d, this release supports %d", c.Version, configVersion)
	}
	if c.Model != ModelNoise && c.Model != ModelBook {
		return fmt.Errorf("model is %.50q, expected noise or book", c.Model)
	}
	if c.Spreads != SpreadsReal && c.Spreads != SpreadsNarrow {
		return fmt.Errorf("spreads is %.50q, expected real or narrow", c.Spreads)
	}
	if err := c.validateAPIs(); err != nil {
		return err
	}
	if index := slices.IndexFunc(c.Recordings, func(recorded Recording) bool { return recorded.Path == "" }); index >= 0 {
		return fmt.Errorf("recording[%d] needs path", index)
	}
	for _, err := range []error{
		tomlfile.CheckRange("pairs", c.Pairs, 1, chain.MaxPairs),
		tomlfile.CheckRange("vendors", c.Vendors, 1, maxVendorCount),
		tomlfile.CheckRange("sources_per_validator", c.SourcesPerValidator, 1, min(c.Vendors, maxSourceCount)),
		tomlfile.CheckRange("noise_bps", c.NoiseBps, 0, maxBps),
		tomlfile.CheckRange("volatility_bps", c.VolatilityBps, 0, maxBps),
		tomlfile.CheckRange("pegged_fraction", c.PeggedFraction, 0, 1),
		tomlfile.CheckRange("lag_ms", c.LagMs, 0, maxLagMs),
		tomlfile.CheckRange("max_quiet_ms", c.MaxQuietMs, 0, maxQuietMs),
		tomlfile.CheckRange("activity", c.Activity, 1.0/maxActivity, maxActivity),
		c.checkRateKey("usdt_vendors", c.USDTVendors),
		c.checkRateKey("rate_vendors", c.RateVendors),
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

// checkRateKey validates a list of vendors that depends on ratePair.
func (c Config) checkRateKey(keyName string, vendors []int) error {
	switch {
	case len(vendors) == 0:
		return nil
	case len(c.Recordings) > 0:
		return fmt.Errorf("%s is set, which excludes recordings", keyName)
	case c.Pairs <= ratePairIndex || c.countPeggedPairs() == 0:
		return fmt.Errorf(
			"%s is set, which needs %s: pairs above %d, and a pegged_fraction that includes one",
			keyName,
			ratePair,
			ratePairIndex,
		)
	}
	return checkVendorIndexes(keyName, vendors, c.Vendors)
}

func (c Config) countPeggedPairs() int { return int(math.Round(c.PeggedFraction * float64(c.Pairs))) }
