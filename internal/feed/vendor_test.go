package feed

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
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
		{[][2]string{{"api.huobi.pro", ""}, {"api.htx.com", ""}, {"api.polygon.io", ""}}, []liveness.VendorSet{1, 1, 4}},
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
		{"[sources.gate]", [][2]string{{proxy, "gateio"}}, true},
		{"[sources.huobi]", [][2]string{{proxy, "htx"}}, true},
		{"[sources.binance]", [][2]string{{proxy, "binance.us"}}, false},
		{"[sources.'binance.us']", [][2]string{{proxy, "binance"}}, false},
	} {
		_, isPriced := newVendorFeed(t, test.policy+exclusion, test.sources...).settings.sources[0].mapping.findRoute("A-USD")
		assert.Equal(t, test.isExcluded, !isPriced, test)
	}
}

func TestLastVendorLeftSetsNoPrice(t *testing.T) {
	for _, lastPrice := range []float64{100, 100_000} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(period, serveBitcoin(100), serveStatus(http.StatusServiceUnavailable)),
				"b": switchAfter(period, serveBitcoin(100), serveConstant("ETH-USD", 1)),
				"c": switchAfter(period, serveBitcoin(100), serveBitcoin(lastPrice)),
			})
			requireRounds(t, f, "BTC-USD", 100)
			// At short periods the last response of the failed vendor is still usable.
			if price := SampleNextRound(f, "BTC-USD")[0]; price != chain.NoPrice {
				requirePrice(t, 100, price)
			}
			SampleNextRound(f)
			requireRounds(t, f, "BTC-USD", 0, 0, 0)
		})
	}
}

func TestVendorListedTwiceCountsOnce(t *testing.T) {
	for _, duplicateURL := range []string{"http://127.0.0.1/a?x=1", "http://127.0.0.1/a/", "HTTP://127.0.0.1/a", "http://localhost:80//a"} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a", "again", "b", "c"))
			config.Sources[1].URL = duplicateURL
			f := StartMockFeed(t, time.Second, config, MockVendors{
				"a": serveBitcoin(200), "b": serveBitcoin(100),
				"c": switchAfter(4*time.Second, serveBitcoin(100), serveConstant("ETH-USD", 1)),
			})
			// Until their ninth book, b and c may be frozen replicas.
			requireRounds(t, f, "BTC-USD", 0, 0, 100, 100, 0)
			require.Contains(t, f.Inspect().Warnings[0], `"a" and "again" are one vendor`)
		})
	}
}

func TestVendorFollowsFromTheDomain(t *testing.T) {
	config := ParseConfig(t, `feed.sources = [
		{preset = "binance"}, {name = "b", stream = "binance"}, {name = "c", url = "https://data.example.co.uk/a"},
		{name = "d", url = "https://PRO.example.co.uk./b"}, {name = "e", url = "https://proxy.example.co.uk/c", vendor = "Other"}]`)
	sources, err := config.compileSources()
	require.NoError(t, err)
	for index, expected := range []string{"binance", "binance", "example", "example", "other"} {
		require.Equal(t, expected, sources[index].Vendor)
	}
}

func TestVendorsBehindOneProxyAreNotTrustedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, FormatSources("a", "b", "c"))
		for index := range config.Sources {
			config.Sources[index].URL = "http://proxy.example.com/" + config.Sources[index].Name
		}
		quiet := serveConstant("UMEE-USD", 1.05)
		f := StartMockFeed(t, time.Second, config, MockVendors{
			"a": quiet, "b": quiet, "c": serveMoving(map[string]float64{"UMEE-USD": 105}),
		})
		requireRounds(t, f, "UMEE-USD", 0, 0)
		require.Contains(t, strings.Join(f.Inspect().Warnings, "\n"), "min_sources is 2, but the number of vendors is 1")
	})
}
