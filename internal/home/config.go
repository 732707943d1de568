package home

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const configFormatVersion = 1

// exampleSources is the first example of docs/guides/sources.md.
const exampleSources = `
# A validator abstains on every pair until it has sources. These six survive the outage of any one exchange.
# Uncomment them, and run "oracle feed discover" and "oracle feed check". docs/guides/sources.md lists every key and more vendors.
# Binance and Bybit refuse some regions, the United States among them.
#
# [[feed.sources]]
# stream = "kraken"
#
# [[feed.sources]]
# stream = "coinbase"
#
# [[feed.sources]]
# stream = "binance"
# convert_via = "USDT-USD"
#
# [[feed.sources]]
# stream = "okx"
# convert_via = "USDT-USD"
#
# [[feed.sources]]
# stream = "bybit"
# convert_via = "USDT-USD"
#
# [[feed.sources]]
# preset = "bitstamp"
# pairs = ["USDT-USD", "USDC-USD"]
`

// Role is the kind of node that a home belongs to.
type Role string

// The roles.
const (
	RoleValidator Role = "validator"
	RoleGateway   Role = "gateway"
)

// Config is the content of config.toml. The comment tags become the file's comments.
type Config struct {
	FormatVersion int             `toml:"format_version"`
	Role          Role            `toml:"role" comment:"\"validator\" (run with oracle node) or \"gateway\" (run with oracle gateway)."`
	LogLevel      LogLevel        `toml:"log_level" comment:"debug, info, warn or error."`
	Checkpoint    string          `toml:"checkpoint" comment:"From oracle checkpoint. Needed to join a network over 14 days old."`
	Peer          PeerConfig      `toml:"peer,omitempty"`
	Signer        SignerConfig    `toml:"signer,omitempty"`
	Gateway       GatewayConfig   `toml:"gateway,omitempty"`
	API           APIConfig       `toml:"api"`
	Metrics       MetricsConfig   `toml:"metrics"`
	Storage       StorageConfig   `toml:"storage"`
	Proposals     ProposalsConfig `toml:"proposals,omitempty"`
	Feed          feed.Config     `toml:"feed,omitempty"`
}

// ProposalsConfig configures a validator's automatic approvals.
type ProposalsConfig struct {
	ListingKeys []chain.MemberKey `toml:"listing_keys" comment:"Approve new pairs that one of these keys signs, if sources price them."`
}

// LogLevel is a slog.Level that is written as its name.
type LogLevel struct{ slog.Level }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *LogLevel) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "warning") {
		text = []byte("warn")
	}
	if l.Level.UnmarshalText(text) != nil {
		return fmt.Errorf("%.40q is not debug, info, warn or error", text)
	}
	return nil
}

// PeerConfig configures a validator's connections to the others.
type PeerConfig struct {
	Listen            string   `toml:"listen" comment:"Accepts the other validators, over mutual TLS. All must be able to reach it."`
	AdvertisedAddress string   `toml:"advertised_address" comment:"The host:port that the others dial. To move, change it and restart."`
	Seeds             []string `toml:"seeds" comment:"member.json files of members, for an empty node once the genesis members are gone."`
	Gateways          []string `toml:"gateways,omitempty" comment:"API URLs of gateways to ask for later rounds before a restart."`
}

// GatewayConfig names the nodes that a gateway follows.
type GatewayConfig struct {
	Upstreams []string `toml:"upstreams" comment:"API URLs of validators or other gateways. Everything that they send is verified."`
}

// APIConfig configures the HTTP API and the dashboard.
type APIConfig struct {
	Listen            string `toml:"listen" comment:"The HTTP API and the dashboard. Use \":PORT\" to serve other hosts."`
	MaxConnections    int    `toml:"max_connections"`
	MaxSubscribers    int    `toml:"max_subscribers" comment:"Open streams. They count as connections too."`
	RequestsPerSecond int    `toml:"requests_per_second" comment:"Requests beyond this rate wait; 0 is unlimited."`
}

// MetricsConfig configures the Prometheus endpoint.
type MetricsConfig struct {
	Listen string `toml:"listen" comment:"Prometheus metrics, at /metrics."`
}

// minRoundRetention rejects a mistaken unit, because pruned rounds do not come back.
const minRoundRetention = time.Hour

// StorageConfig configures the data directory.
type StorageConfig struct {
	DataDirectory   string            `toml:"data_directory" comment:"All state, and no key. A relative path starts at the home."`
	RevealRetention tomlfile.Duration `toml:"reveal_retention" comment:"How long to keep what audits need; \"0s\" is forever."`
	RoundRetention  tomlfile.Duration `toml:"round_retention,omitempty" comment:"How long to keep prices; \"0s\" is forever. Hashes stay."`
}

// NewConfig returns the defaults of role. A validator also needs Peer.AdvertisedAddress, and a
// gateway Gateway.Upstreams.
func NewConfig(role Role) *Config {
	config := &Config{FormatVersion: configFormatVersion, Role: role, Storage: StorageConfig{DataDirectory: "data"}}
	limits := getDefaultLimits(role)
	config.API = APIConfig{
		MaxConnections: limits.MaxConnections, MaxSubscribers: limits.MaxSubscribers, RequestsPerSecond: limits.RequestsPerSecond,
	}
	if role == RoleGateway {
		config.API.Listen = "127.0.0.1:7411"
		config.Metrics.Listen = "127.0.0.1:7412"
		return config
	}

	config.Peer.Listen = ":7400"
	config.API.Listen = "127.0.0.1:7401"
	config.Metrics.Listen = "127.0.0.1:7402"
	config.Storage.RevealRetention.Duration = 7 * 24 * time.Hour
	return config
}

func getDefaultLimits(role Role) api.Limits {
	if role == RoleGateway {
		return api.NewGatewayLimits()
	}
	return api.NewValidatorLimits()
}

// NewAPILimits returns the role's limits with the configured ones applied.
func (c *Config) NewAPILimits() api.Limits {
	limits := getDefaultLimits(c.Role)
	limits.MaxConnections = c.API.MaxConnections
	limits.MaxSubscribers = c.API.MaxSubscribers
	limits.RequestsPerSecond = c.API.RequestsPerSecond
	return limits
}

// ReadConfig reads and validates config.toml in directory. Absent keys have their role's defaults.
func ReadConfig(directory string) (*Config, error) {
	path := filepath.Join(directory, ConfigFileName)
	withoutDefaults := &Config{Role: RoleValidator}
	if err := tomlfile.Read(path, withoutDefaults); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: restore a lost home from its backup, or create a new one with `oracle init`", err)
	} else if err != nil {
		return nil, err
	}
	config := NewConfig(withoutDefaults.Role)
	if err := tomlfile.Read(path, config); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	config.Feed.ResolvePaths(func(name string) string { return resolvePath(directory, name) })
	return config, nil
}

// WriteConfig validates config, and creates or replaces config.toml in directory. The mode is
// 0600 because sources can hold API keys.
func WriteConfig(directory string, config *Config) error {
	data, err := config.encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, ConfigFileName), data, 0o600, renameio.WithTempDir(directory))
}

// encode validates c, and returns the content of config.toml.
func (c *Config) encode() ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	data, err := toml.Marshal(c)
	if c.Role == RoleValidator && len(c.Feed.Sources) == 0 {
		data = append(data, exampleSources...)
	}
	return data, err
}

// ResolveDataDirectory returns the data directory of the home at homeDirectory.
func (c *Config) ResolveDataDirectory(homeDirectory string) string {
	return resolvePath(homeDirectory, c.Storage.DataDirectory)
}

// resolvePath expands a leading "~/" as a shell does. An existing directory of that name in the
// home takes precedence, because it can hold a node's votes.
func resolvePath(homeDirectory, path string) string {
	if rest, hasTilde := strings.CutPrefix(path, "~/"); hasTilde {
		userDirectory, err := os.UserHomeDir()
		if _, statErr := os.Stat(filepath.Join(homeDirectory, path)); err == nil && statErr != nil {
			return filepath.Join(userDirectory, rest)
		}
	}
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(homeDirectory, path)
}

// Validate checks every value. Errors name the key.
func (c *Config) Validate() error {
	switch {
	case c.FormatVersion != configFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", c.FormatVersion, configFormatVersion)
	case c.Role != RoleValidator && c.Role != RoleGateway:
		return fmt.Errorf("role is %.40q, expected %q or %q", c.Role, RoleValidator, RoleGateway)
	case filepath.Clean(c.Storage.DataDirectory) == ".":
		return fmt.Errorf("storage.data_directory is %q, expected a directory other than the home", c.Storage.DataDirectory)
	case strings.HasPrefix(c.Storage.DataDirectory, "~/") && os.Getenv("HOME") == "":
		return fmt.Errorf("storage.data_directory is %q and $HOME is not set, expected an absolute path", c.Storage.DataDirectory)
	case c.API.MaxSubscribers < 1 || c.API.MaxSubscribers >= c.API.MaxConnections:
		return fmt.Errorf("api.max_subscribers is %d, expected at least 1 and less than api.max_connections (%d)",
			c.API.MaxSubscribers, c.API.MaxConnections)
	case c.API.RequestsPerSecond < 0:
		return fmt.Errorf("api.requests_per_second is %d, expected 0 or more", c.API.RequestsPerSecond)
	case c.Storage.RevealRetention.Duration < 0:
		return fmt.Errorf("storage.reveal_retention is %s, expected 0s or more", c.Storage.RevealRetention)
	case c.Storage.RoundRetention.Duration != 0 && c.Storage.RoundRetention.Duration < minRoundRetention:
		return fmt.Errorf("storage.round_retention is %s, expected 0s (forever), or %s or more", c.Storage.RoundRetention,
			minRoundRetention)
	}
	validateRole := c.validateValidator
	if c.Role == RoleGateway {
		validateRole = c.validateGateway
	}
	return cmp.Or(validateRole(), c.validateListeners())
}

// Listener is a configured listen address.
type Listener struct{ Key, Address string }

// ListListeners returns the addresses that the node binds.
func (c *Config) ListListeners() []Listener {
	listeners := []Listener{{"api.listen", c.API.Listen}, {"metrics.listen", c.Metrics.Listen}}
	if c.Role == RoleValidator {
		listeners = append(listeners, Listener{"peer.listen", c.Peer.Listen})
	}
	return listeners
}

func (c *Config) validateListeners() error {
	keys := map[string]string{}
	for _, listener := range c.ListListeners() {
		if _, err := parseHost(listener.Key, listener.Address); err != nil {
			return err
		}
		if otherKey := keys[listener.Address]; otherKey != "" {
			return fmt.Errorf("%s and %s are both %q, expected separate listeners", otherKey, listener.Key, listener.Address)
		}
		keys[listener.Address] = listener.Key
	}
	return nil
}

func (c *Config) validateValidator() error {
	if len(c.Gateway.Upstreams) > 0 {
		return fmt.Errorf("gateway.upstreams is set, but role is %q", c.Role)
	}
	host, err := parseHost("peer.advertised_address", c.Peer.AdvertisedAddress)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		err = fmt.Errorf("peer.advertised_address is %q, expected a host that other validators can dial", c.Peer.AdvertisedAddress)
	}
	return cmp.Or(err, validateURLs("peer.gateways", c.Peer.Gateways), c.Signer.validate(), c.Feed.Validate())
}

func (c *Config) validateGateway() error {
	if !reflect.ValueOf(c.Peer).IsZero() || !reflect.ValueOf(c.Feed).IsZero() {
		return fmt.Errorf("[peer] or [feed] is set, but role is %q", c.Role)
	}
	if c.Signer != (SignerConfig{}) {
		return fmt.Errorf("[signer] is set, but role is %q", c.Role)
	}
	if len(c.Proposals.ListingKeys) > 0 {
		return fmt.Errorf("proposals.listing_keys is set, but role is %q", c.Role)
	}
	if len(c.Gateway.Upstreams) == 0 {
		return errors.New("gateway.upstreams is empty, expected at least one API URL")
	}
	return validateURLs("gateway.upstreams", c.Gateway.Upstreams)
}

func validateURLs(key string, urls []string) error {
	for index, upstream := range urls {
		if parsed, err := url.Parse(upstream); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
			return fmt.Errorf("%s[%d] is %.200q, expected an http or https URL", key, index, apiclient.RedactURL(upstream))
		}
	}
	return nil
}

func parseHost(key, address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if portNumber, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || portNumber == 0 {
		return "", fmt.Errorf("%s is %.80q, expected host:port with a port from 1 to 65535", key, address)
	}
	return host, nil
}
