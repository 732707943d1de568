package feed

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// startPolicyFeed returns a feed with a policy file, and a function that replaces the file and reloads it.
func startPolicyFeed(t *testing.T, configText, policyText string, vendors MockVendors) (*Feed, func(string) error) {
	config := ParseConfig(t, configText)
	config.PolicyFile = filepath.Join(t.TempDir(), "policy.toml")
	require.NoError(t, os.WriteFile(config.PolicyFile, []byte(policyText), 0o600))
	f := StartMockFeed(t, 30*time.Second, config, vendors)
	return f, func(text string) error {
		require.NoError(t, os.WriteFile(config.PolicyFile, []byte(text), 0o600))
		return f.Reload()
	}
}

func TestReloadAppliesAValidPolicyAndKeepsTheOldOneOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, reload := startPolicyFeed(t, FormatSources("a", "b"), "version = 1", MockVendors{
			"a": serveBitcoin(100), "b": serveMoving(map[string]float64{"XBT-USD": 100.2}),
		})
		requireRounds(t, f, "BTC-USD", 0)
		require.NoError(t,
			reload("\ufeffversion = 1\r\n[sources.b.symbols]\r\n"+
				"'btc/usd' = { symbol = 'XBT-USD', market = 'BTC-USD' }\r\n[sources.unused]"))
		// The new symbol is live without another poll.
		requirePrice(t, 100.1, SampleFirmPrices(f, []string{"BTC-USD"})[0])
		require.Contains(t, f.Inspect().Warnings[0], `sources."unused" matches no source`)
		for text, expected := range map[string]string{
			"":                            "version is 0",
			"version = 1\nmin_surces = 1": `line 2: unknown key "min_surces"`,
			"version = 1\n[sources.a]\nurl = 'http://127.0.0.1'": "unknown key",
			"version = 1\n[pairs.BTC-USD]\nschedule = 'fx'":      `pairs."BTC-USD": schedule is "fx"`,
		} {
			require.ErrorContains(t, reload(text), expected)
			requireRounds(t, f, "BTC-USD", 100.1)
			require.Equal(t, 1.0, testutil.ToFloat64(f.metrics.reloadFailed))
			require.Contains(t, f.Inspect().Warnings[1], expected)
		}
		require.NoError(t, reload("version = 1\n[pairs.BTC-USD]\nmin_sources = 1"))
		requireRounds(t, f, "BTC-USD", 100)
		require.Zero(t, testutil.ToFloat64(f.metrics.reloadFailed))
	})
}

func TestConfigurationOverridesThePolicyFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := "[feed.pairs.A-USD]\nmax_disagreement_bps = 300\n" + FormatSources("a\nsymbols.A-USD = {}\nsymbols.D-USD = {}",
			"b\nexclude_pairs = ['C-USD']")
		policy := "version = 1\nmax_disagreement_bps = 10\n[pairs.A-USD]\nmax_disagreement_bps = 20\n" +
			"[sources.b.symbols]\nC-USD = {}\n[sources.a]\nexclude_pairs = ['d/usd']"
		f, _ := startPolicyFeed(t, config, policy, MockVendors{
			"a": serveMoving(map[string]float64{"A-USD": 100, "B-USD": 100, "C-USD": 100, "D-USD": 100}),
			"b": serveMoving(map[string]float64{"A-USD": 102, "B-USD": 100.2, "C-USD": 100, "D-USD": 100}),
		})
		SampleNextRound(f, "A-USD", "B-USD", "C-USD", "D-USD")
		for index, expected := range []float64{101, 100.1, 0, 0} {
			requirePrice(t, expected, f.Inspect().Pairs[index].Estimate)
		}
		require.Equal(t, []float64{150e-4, 5e-4}, []float64{f.plan.pairs[0].limits.Tolerance, f.plan.pairs[1].limits.Tolerance})
	})
}

func TestClosedMarketHasNoPriceAndIsNoFault(t *testing.T) {
	const schedule = "version = 1\n[schedules.short]\ntime_zone = 'UTC'\nopen = ['Sat 00:00-00:01', 'Sat 00:02-00:03']\n"
	for name, policy := range map[string]string{
		"hours of the pair":    "[pairs.BTC-USD]\nschedule = 'short'",
		"hours of all vendors": "[sources.a]\nschedule = 'short'\n[sources.b]\nschedule = 'short'",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _ := startPolicyFeed(t, FormatSources("a", "b"), schedule+policy,
					MockVendors{"a": serveBitcoin(100), "b": serveBitcoin(100)})
				requireRounds(t, f, "BTC-USD", 100, 0, 0)
				require.Equal(t, OutcomeClosed, f.Inspect().Pairs[0].Outcome)
				require.True(t, f.lastSample.evaluatePairs(f.plan.listPairs()).report.Closed.Has(0))
				require.NoError(t, f.Inspect().Check())
				require.Equal(t, []float64{0, 1}, []float64{
					testutil.ToFloat64(f.metrics.abstainedPairs), testutil.ToFloat64(f.metrics.closedPairs),
				})
				// The first sample is at the opening, so its quotes are from closed hours.
				requireRounds(t, f, "BTC-USD", 0, 100)
			})
		})
	}
}

func TestPairIsClosedIfEveryVendorThatListsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := "version = 1\n[schedules.fx]\ntime_zone = 'UTC'\nopen = ['Mon-Fri 00:00-24:00']\n" +
			"[sources.FX1]\nschedule = 'fx'\n[sources.fx2]\nschedule = 'fx'"
		broker := serveText(`{"EUR-USD": 1.08}`)
		f, _ := startPolicyFeed(t, FormatSources("a", "b", "fx1", "fx2"), policy, MockVendors{
			"a": serveBitcoin(100), "b": serveBitcoin(100), "fx1": broker, "fx2": broker,
		})
		SampleNextRound(f, "BTC-USD", "EUR-USD")
		require.Empty(t, f.Inspect().Warnings)
		require.Equal(t, OutcomeClosed, f.Inspect().Pairs[1].Outcome)
	})
}

func TestVendorOfOnlyClosedMarketsHasNotFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := "version = 1\n[schedules.fx]\ntime_zone = 'UTC'\nopen = ['Mon-Fri 00:00-24:00']\n[pairs.EUR-USD]\nschedule = 'fx'"
		f, _ := startPolicyFeed(t, FormatSources("a", "b", "fx"), policy, MockVendors{
			"a": serveBitcoin(100), "b": serveBitcoin(100), "fx": serveText(`{"EUR-USD": 1.08}`),
		})
		SampleNextRound(f, "BTC-USD", "EUR-USD")
		require.NoError(t, f.Inspect().Check())
	})
}

func parseHours(t *testing.T, text string) (*tradingHours, error) {
	var config ScheduleConfig
	require.NoError(t, tomlfile.Decode([]byte(text), &config))
	return newTradingHours(config)
}

func TestTradingHoursFollowTheLocalClockAndHolidays(t *testing.T) {
	const newYork = "time_zone = 'America/New_York'\n"
	for text, isOpenAt := range map[string]map[string]bool{
		newYork + "open = ['Sun 17:00-Fri 17:00']": {
			// Daylight saving time begins on March 14.
			"2027-03-12 21:59": true, "2027-03-12 22:00": false, "2027-03-14 20:59": false, "2027-03-14 21:00": true,
			"2027-03-17 04:00": true,
		},
		newYork + "open = ['mon - fri 9:30 - 16:00']\nholidays = [2027-11-25, '2027-11-26 13:00-24:00']": {
			"2027-11-24 14:29": false, "2027-11-24 14:30": true, "2027-11-25 15:00": false, "2027-11-26 17:59": true,
			"2027-11-26 18:00": false,
			"2027-11-27 15:00": false,
		},
		"time_zone = 'Asia/Tokyo'\nopen = ['Fri-Sun 22:00-02:00']": {
			"2027-01-08 13:00": true, "2027-01-09 16:59": true, "2027-01-10 16:59": true, "2027-01-10 17:00": false,
			"2027-01-11 13:00": false,
		},
	} {
		hours, err := parseHours(t, text)
		require.NoError(t, err)
		for utc, isOpen := range isOpenAt {
			instant, err := time.Parse(time.DateTime, utc+":00")
			require.NoError(t, err)
			require.Equal(t, isOpen, !hours.isClosed(instant), "%s at %s", text, utc)
		}
	}
}

func TestInvalidScheduleNamesItsEntry(t *testing.T) {
	const utc = "time_zone = 'UTC'\n"
	for text, expected := range map[string]string{
		"open = ['Mon 09:00-17:00']":         `time_zone is ""`,
		"time_zone = 'Local'":                `time_zone is "Local"`,
		utc:                                  "open has no entries",
		utc + "open = ['Mon 09:00-25:00']":   `open[0] "Mon 09:00-25:00" is not of the form`,
		"time_zone = 'EST'":                  `time_zone is "EST"`,
		utc + "open = ['Mon-Fri 9:30-4:00']": "12-hour clock",
		utc + "open = ['Mon 09:00-09:00']":   "starts when it ends",
		utc + "open = ['Mon 09:00-17:00']\nholidays = ['2027-02-30']": "not a valid date",
		utc + "open = ['Mon 09:00-17:00']\nholidays = ['25/12/2027']": `holidays[0] "25/12/2027" is not of the form`,
	} {
		_, err := parseHours(t, text)
		require.ErrorContains(t, err, expected)
	}
}
