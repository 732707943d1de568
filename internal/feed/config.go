package feed

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/tomlfile"
)

const (
	defaultMaxDisagreementBps = 100
	defaultTimeout            = 5 * time.Second
	defaultMaxResponseBytes   = 8 << 20
	maxSourceCount            = 32
)

var sourceNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// Config is the [feed] table of a validator's configuration. Zero values select the defaults,
// which docs/sources.md lists.
type Config struct {
	// MinSources is the number of live sources below which the member abstains on a pair.
	MinSources int `toml:"min_sources,omitempty"`
	// MaxDisagreementBps bounds the gap between the two middle quotes of an even number of sources.
	MaxDisagreementBps float64 `toml:"max_disagreement_bps,omitempty"`
	// MaxUnchanged is how long a quote may stay constant and live. The default is 4/5 of the period.
	MaxUnchanged tomlfile.Duration `toml:"max_unchanged,omitempty"`
	// PeggedPairs may stay constant for as long as any other quote of the same source changes.
	PeggedPairs []string       `toml:"pegged_pairs,omitempty"`
	Sources     []SourceConfig `toml:"sources,omitempty"`
}

// SourceConfig describes one HTTP endpoint that returns quotes as JSON.
type SourceConfig struct {
	// Name labels the source in logs and metrics. The default is Preset.
	Name string `toml:"name,omitempty"`
	// Preset supplies the defaults for URL, MinInterval and ResponseFormat.
	Preset string `toml:"preset,omitempty"`
	URL    string `toml:"url,omitempty"`
	ResponseFormat

	Timeout          tomlfile.Duration `toml:"timeout,omitempty"`
	MinInterval      tomlfile.Duration `toml:"min_interval,omitempty"`
	MaxResponseBytes int64             `toml:"max_response_bytes,omitempty"`

	// The key is read from APIKeyFile or APIKeyEnv, and sent after APIKeyPrefix in APIKeyHeader or APIKeyQuery.
	APIKeyFile   string `toml:"api_key_file,omitempty"`
	APIKeyEnv    string `toml:"api_key_env,omitempty"`
	APIKeyHeader string `toml:"api_key_header,omitempty"`
	APIKeyQuery  string `toml:"api_key_query,omitempty"`
	APIKeyPrefix string `toml:"api_key_prefix,omitempty"`

	// Pairs, if not empty, restricts the source to these pairs and the keys of Symbols.
	Pairs        []string `toml:"pairs,omitempty"`
	ExcludePairs []string `toml:"exclude_pairs,omitempty"`
	// ConvertVia, such as USDT-USD, reads every X-USD pair without a Symbols entry from the market X-USDT.
	ConvertVia string `toml:"convert_via,omitempty"`
	// Symbols overrides the mapping of single pairs.
	Symbols map[string]SymbolConfig `toml:"symbols,omitempty"`
}

// ResponseFormat locates the quotes in a response. Paths use GJSON syntax.
type ResponseFormat struct {
	// QuotesPath selects an array of entries, or an object keyed by symbol. Empty selects the root.
	QuotesPath string `toml:"quotes_path,omitempty"`
	// SymbolPath is relative to an entry. Empty selects the entry's key.
	SymbolPath string `toml:"symbol_path,omitempty"`
	// PricePath is relative to an entry. Empty selects the entry itself.
	PricePath string `toml:"price_path,omitempty"`
	// TimestampPath is relative to an entry, and ResponseTimestampPath to the root.
	TimestampPath         string `toml:"timestamp_path,omitempty"`
	ResponseTimestampPath string `toml:"response_timestamp_path,omitempty"`
	// SymbolFormat spells a market with {BASE} and {QUOTE}, or {base} and {quote} for lower case.
	SymbolFormat string `toml:"symbol_format,omitempty"`
}

// SymbolConfig maps one pair to a vendor's symbol.
type SymbolConfig struct {
	// Symbol is the vendor's name for the market. The default follows SymbolFormat.
	Symbol string `toml:"symbol,omitempty"`
	// Market states the currencies of Symbol as BASE-QUOTE. It is required if Symbol does not follow SymbolFormat.
	Market string `toml:"market,omitempty"`
	// Invert uses the reciprocal of the quote, before any conversion.
	Invert bool `toml:"invert,omitempty"`
	// ConvertVia multiplies the quote by the member's own price of this pair.
	ConvertVia string `toml:"convert_via,omitempty"`
}

// Validate returns the first error in c. It does not read API keys.
func (c *Config) Validate() error {
	_, err := c.compile()
	return err
}

// settings is a validated Config with its defaults, except those that depend on the period.
type settings struct {
	minSources int
	// maxDisagreement is the largest accepted ratio of the two middle quotes.
	maxDisagreement float64
	isPegged        map[string]bool
	sources         []sourceSettings
}

type sourceSettings struct {
	SourceConfig
	mapping *symbolMapping
}

func (c *Config) compile() (*settings, error) {
	switch {
	case len(c.Sources) > maxSourceCount:
		return nil, fmt.Errorf("feed.sources has %d entries, expected at most %d", len(c.Sources), maxSourceCount)
	case c.MinSources < 0 || c.MinSources > max(1, len(c.Sources)):
		return nil, fmt.Errorf("feed.min_sources is %d, but %d sources are configured", c.MinSources, len(c.Sources))
	case !(c.MaxDisagreementBps >= 0):
		return nil, fmt.Errorf("feed.max_disagreement_bps is %v, expected a positive number", c.MaxDisagreementBps)
	case c.MaxUnchanged.Duration < 0:
		return nil, fmt.Errorf("feed.max_unchanged is %s, expected a positive duration", c.MaxUnchanged.Duration)
	}
	isPegged, err := parsePairSet("feed.pegged_pairs", c.PeggedPairs)
	if err != nil {
		return nil, err
	}
	compiled := &settings{
		minSources:      cmp.Or(c.MinSources, 1),
		maxDisagreement: 1 + cmp.Or(c.MaxDisagreementBps, defaultMaxDisagreementBps)/1e4,
		isPegged:        isPegged,
	}
	for index, sourceConfig := range c.Sources {
		if err := compiled.addSource(sourceConfig); err != nil {
			return nil, fmt.Errorf("feed.sources[%d]: %w", index, err)
		}
	}
	return compiled, compiled.checkConversions()
}

func (s *settings) addSource(config SourceConfig) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	switch {
	case !sourceNamePattern.MatchString(config.Name):
		return fmt.Errorf("name is %.50q, expected 1 to 40 letters, digits, '.', '_' or '-'", config.Name)
	case config.Timeout.Duration < 0:
		return fmt.Errorf("timeout is %s, expected a positive duration", config.Timeout.Duration)
	case config.MinInterval.Duration < 0:
		return fmt.Errorf("min_interval is %s, expected a positive duration", config.MinInterval.Duration)
	case config.MaxResponseBytes < 0:
		return fmt.Errorf("max_response_bytes is %d, expected a positive number", config.MaxResponseBytes)
	case config.TimestampPath != "" && config.ResponseTimestampPath != "":
		return errors.New("timestamp_path and response_timestamp_path are both set, expected at most one")
	}
	if err := config.validateEndpoint(); err != nil {
		return err
	}
	for _, other := range s.sources {
		if other.Name == config.Name {
			return fmt.Errorf("name %q is a duplicate", config.Name)
		}
		if other.URL == config.URL && other.PricePath == config.PricePath {
			return fmt.Errorf("url and price_path equal those of %q, so one vendor would count twice", other.Name)
		}
	}
	mapping, err := newSymbolMapping(&config)
	if err != nil {
		return err
	}
	s.sources = append(s.sources, sourceSettings{config, mapping})
	return nil
}

// checkConversions rejects a convert_via pair that no source reads without a conversion of its own.
func (s *settings) checkConversions() error {
	for index, source := range s.sources {
		for _, pair := range source.mapping.listConversionPairs() {
			directCount := 0
			for _, other := range s.sources {
				if route, ok := other.mapping.findRoute(pair); ok && route.convertVia == "" {
					directCount++
				}
			}
			if directCount < s.minSources {
				return fmt.Errorf("feed.sources[%d]: convert_via %s has %d sources without a conversion, expected at least min_sources (%d)",
					index, pair, directCount, s.minSources)
			}
		}
	}
	return nil
}

func parsePairSet(field string, pairs []string) (map[string]bool, error) {
	set := make(map[string]bool, len(pairs))
	for index, pair := range pairs {
		normalized, err := chain.NormalizePair(pair)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, index, err)
		}
		set[normalized] = true
	}
	return set, nil
}
