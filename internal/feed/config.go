package feed

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const (
	defaultTimeout          = 5 * time.Second
	defaultMaxResponseBytes = 8 << 20
	// maxSourceCount is the width of liveness.VendorSet.
	maxSourceCount = 32
)

var sourceNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// Config is the [feed] table of a validator's configuration. Zero values select the defaults,
// which docs/guides/sources.md lists.
type Config struct {
	// PolicyFile names a Policy. Keys that are set in Config override it.
	PolicyFile string `toml:"policy_file,omitempty"`
	// SymbolsFile names the file that Discover writes, which need not exist. ResolvePaths sets it.
	SymbolsFile string `toml:"-"`
	Rules
	Sources []SourceConfig `toml:"sources,omitempty"`
}

// SourceConfig describes one HTTP endpoint that returns quotes as JSON, or one stream.
type SourceConfig struct {
	// Name labels the source in logs and metrics. The default is Preset or Stream.
	Name string `toml:"name,omitempty"`
	// Vendor groups the sources that count as one. The default follows from URL.
	Vendor string `toml:"vendor,omitempty"`
	// Preset supplies the defaults for URL, MinInterval and ResponseFormat.
	Preset string `toml:"preset,omitempty"`
	// Stream names a WebSocket protocol, which replaces polling.
	Stream string `toml:"stream,omitempty"`
	URL    string `toml:"url,omitempty"`
	// ListingURL is the bulk ticker of a stream, which Discover and gapChecker read.
	ListingURL string `toml:"listing_url,omitempty"`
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

	SourcePolicy

	// hasDefaultTimestampPath is true if TimestampPath is that of Preset, which may be empty.
	hasDefaultTimestampPath bool
	hasDefaultVendor        bool
}

// ResponseFormat locates the quotes in a response. Paths use GJSON syntax.
type ResponseFormat struct {
	// QuotesPath selects an array of entries, or an object keyed by symbol. Empty selects the root.
	QuotesPath string `toml:"quotes_path,omitempty"`
	// SymbolPath is relative to an entry. Empty selects the entry's key.
	SymbolPath string `toml:"symbol_path,omitempty"`
	// PricePath is relative to an entry, and is read if the entry has no BidPath. Empty selects the entry itself.
	PricePath string `toml:"price_path,omitempty"`
	BidPath   string `toml:"bid_path,omitempty"`
	AskPath   string `toml:"ask_path,omitempty"`
	// ActivityPaths select sizes or volumes, whose changes show that a constant price is current.
	ActivityPaths []string `toml:"activity_paths,omitempty"`
	// TimestampPath is relative to an entry, and ResponseTimestampPath to the root.
	TimestampPath         string `toml:"timestamp_path,omitempty"`
	ResponseTimestampPath string `toml:"response_timestamp_path,omitempty"`
	// ErrorPath is relative to the root. A value that is not empty, zero or false fails the poll.
	ErrorPath string `toml:"error_path,omitempty"`
	// SymbolFormat spells a market with {BASE} and {QUOTE}, or {base} and {quote} for lower case.
	SymbolFormat string `toml:"symbol_format,omitempty"`
	// ImpliedCurrency is the currency that a SymbolFormat with one placeholder omits.
	ImpliedCurrency string `toml:"implied_currency,omitempty"`
}

// ResolvePaths replaces each file name in c by the result of resolve, and sets SymbolsFile if c has sources.
func (c *Config) ResolvePaths(resolve func(string) string) {
	if len(c.Sources) > 0 {
		c.SymbolsFile = resolve(SymbolsFileName)
	}
	names := []*string{&c.PolicyFile}
	for index := range c.Sources {
		names = append(names, &c.Sources[index].APIKeyFile)
	}
	for _, name := range names {
		if *name != "" {
			*name = resolve(*name)
		}
	}
}

// Validate returns the first error in c. It reads no file, so with a PolicyFile it leaves the rules to New.
func (c *Config) Validate() error {
	sources, err := c.compileSources()
	if err == nil && c.PolicyFile == "" {
		_, err = compileSettings(c.Rules, sources, &Policy{}, nil)
	}
	return err
}

// compileSources returns the sources with their defaults.
func (c *Config) compileSources() ([]SourceConfig, error) {
	if len(c.Sources) > maxSourceCount {
		return nil, fmt.Errorf("feed.sources has %d entries, expected at most %d", len(c.Sources), maxSourceCount)
	}
	sources := slices.Clone(c.Sources)
	for index := range sources {
		if err := sources[index].compile(sources[:index]); err != nil {
			return nil, fmt.Errorf("feed.sources[%d]: %w", index, err)
		}
	}
	return sources, nil
}

func (c *SourceConfig) compile(previous []SourceConfig) error {
	if err := c.applyDefaults(); err != nil {
		return err
	}
	switch {
	case !sourceNamePattern.MatchString(c.Name):
		return fmt.Errorf("name is %.50q, expected 1 to 40 letters, digits, '.', '_' or '-'", c.Name)
	case c.Vendor != "" && !sourceNamePattern.MatchString(c.Vendor):
		return fmt.Errorf("vendor is %.50q, expected 1 to 40 letters, digits, '.', '_' or '-'", c.Vendor)
	case c.ListingURL != "" && c.Stream == "":
		return errors.New("listing_url is set, but only a stream has one")
	case c.Timeout.Duration < 0:
		return fmt.Errorf("timeout is %s, expected a positive duration", c.Timeout.Duration)
	case c.MinInterval.Duration < 0:
		return fmt.Errorf("min_interval is %s, expected a positive duration", c.MinInterval.Duration)
	case c.MaxResponseBytes < 0:
		return fmt.Errorf("max_response_bytes is %d, expected a positive number", c.MaxResponseBytes)
	case c.TimestampPath != "" && c.ResponseTimestampPath != "":
		return errors.New("timestamp_path and response_timestamp_path are both set, expected at most one")
	case (c.BidPath == "") != (c.AskPath == ""):
		return errors.New("only one of bid_path and ask_path is set, expected both or neither")
	}
	address, err := c.parseEndpoint()
	if err != nil {
		return err
	}
	c.hasDefaultVendor = c.Vendor == ""
	c.Vendor = strings.ToLower(cmp.Or(c.Vendor, identifyVendor(address)))
	for _, other := range previous {
		if other.Name == c.Name {
			return fmt.Errorf("name %q is a duplicate", c.Name)
		}
		if other.URL == c.URL && other.PricePath == c.PricePath && other.BidPath == c.BidPath {
			return fmt.Errorf("url and price_path equal those of %q", other.Name)
		}
	}
	return nil
}
