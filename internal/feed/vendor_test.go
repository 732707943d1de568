package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// newVendorFeed takes the host and the vendor of each source. The feed does not run.
func newVendorFeed(t *testing.T, policyText string, sources ...[2]string) *Feed {
	config := Config{PolicyFile: filepath.Join(t.TempDir(), "policy.toml")}
	require.NoError(t, os.WriteFile(config.PolicyFile, []byte("version = 1\n"+policyText), 0o600))
	for index, source := range sources {
		name := fmt.Sprint("s", index)
		config.Sources = append(config.Sources, SourceConfig{Name: name, URL: "http://" + source[0] + "/" + name, Vendor: source[1]})
	}
	f, err := New(config, Options{Period: time.Second})
	require.NoError(t, err)
	return f
}

func TestSpellingsOfOneVendorShareAVote(t *testing.T) {
	const proxy = "127.0.0.1"
	for _, test := range []struct {
		sources  [][2]string
		expected []liveness.VendorSet
	}{
		{[][2]string{{proxy, "binance"}, {proxy, "Binance.com"}, {proxy, "binance.us"}}, []liveness.VendorSet{1, 1, 4}},
		{[][2]string{{proxy, "api.binance.com"}, {proxy, "binance.com"}}, []liveness.VendorSet{1, 1}},
		{[][2]string{{proxy, "bitstamp.net"}, {proxy, "bitstamp"}}, []liveness.VendorSet{1, 1}},
		{[][2]string{{"api.exchange.test", "exchange"}, {proxy, "exchange.test"}}, []liveness.VendorSet{1, 1}},
		{[][2]string{{proxy, "exchange.test"}, {proxy, "exchange"}, {"api.exchange.test", ""}}, []liveness.VendorSet{1, 1, 1}},
		{[][2]string{{proxy, "exchange"}, {"api.exchange.test", "exchange.test"}}, []liveness.VendorSet{1, 2}},
		{[][2]string{{proxy, "a.proxy.com"}, {proxy, "b.proxy.com"}}, []liveness.VendorSet{1, 2}},
	} {
		var vendors []liveness.VendorSet
		for _, source := range newVendorFeed(t, "", test.sources...).settings.sources {
			vendors = append(vendors, source.vendor)
		}
		assert.Equal(t, test.expected, vendors, test.sources)
	}
}

func TestSharedExclusionAppliesToEverySpellingOfItsVendor(t *testing.T) {
	const proxy, exclusion = "127.0.0.1", "\nexclude_pairs = ['A-USD']"
	for _, test := range []struct {
		policy     string
		sources    [][2]string
		isExcluded bool
	}{
		{"[sources.binance]", [][2]string{{proxy, "binance.com"}}, true},
		{"[sources.'binance.com']", [][2]string{{proxy, "binance"}}, true},
		{"[sources.'binance.com']\nmax_age = '1m'\n[sources.binance]", [][2]string{{proxy, "binance.com"}}, true},
		{"[sources.'exchange.test']", [][2]string{{"api.exchange.test", ""}}, true},
		{"[sources.exchange]", [][2]string{{"api.exchange.test", "exchange.test"}}, true},
		{"[sources.exchange]", [][2]string{{proxy, "exchange.test"}, {"api.exchange.test", ""}}, true},
		{"[sources.s0]\nmax_age = '1m'\n[sources.binance]", [][2]string{{proxy, "binance"}}, true},
		{"[sources.binance]", [][2]string{{proxy, "binance.us"}}, false},
		{"[sources.'binance.us']", [][2]string{{proxy, "binance"}}, false},
	} {
		_, isPriced := newVendorFeed(t, test.policy+exclusion, test.sources...).settings.sources[0].mapping.findRoute("A-USD")
		assert.Equal(t, test.isExcluded, !isPriced, test)
	}
}
