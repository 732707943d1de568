package feed

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startThreeVendors is startRestartTest with a vendor c, which is also served at the path c2.
func startThreeVendors(t *testing.T, a, b, c http.HandlerFunc) *restartTest {
	r := &restartTest{t: t, config: ParseConfig(t, FormatSources("a", "b", "c"))}
	r.options = Options{
		Period: restartPeriod, Transport: HandlerTransport{MockVendors{"a": a, "b": b, "c": c, "c2": c}}, StateDirectory: t.TempDir(),
	}
	r.startFeed()
	return r
}

// The vendors a and b freeze at 100. Vendor c shows a fall to 80 and fails.
func TestMoveOfAFailedSourceOutlivesAChangeOfItsSettings(t *testing.T) {
	t.Setenv("ORACLE_TEST_KEY", "key")
	for name, changeSource := range map[string]func(config *SourceConfig){
		"url":     func(config *SourceConfig) { config.URL += "2" },
		"name":    func(config *SourceConfig) { config.Name = "renamed" },
		"format":  func(config *SourceConfig) { config.ErrorPath = "problem" },
		"API key": func(config *SourceConfig) { config.APIKeyEnv, config.APIKeyHeader = "ORACLE_TEST_KEY", "X-Key" },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := serveEachMinute(3 * time.Minute)
				r := startThreeVendors(t, frozen, frozen,
					switchAfter(190*time.Second, serveBitcoin(100), switchAfter(198*time.Second, serveBitcoin(80), serveStatus(503))))
				r.sampleUntil(184 * time.Second)
				requireRounds(t, r.feed, "BTC-USD", 100, 0, 0, 0)

				changeSource(&r.config.Sources[2])
				slices.Reverse(r.config.Sources)
				for range 2 {
					r.restartFeed(time.Second)
					requireRounds(t, r.feed, "BTC-USD", 0, 0)
				}
			})
		})
	}
}

// The vendors a and b change the unit, and c does not.
func TestDisputedJumpOutlivesANewURLOrValidatorKey(t *testing.T) {
	for _, hasNewOwner := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			rescaled := switchAfter(10*time.Second, serveBitcoin(300), serveBitcoin(3))
			r := startThreeVendors(t, rescaled, rescaled, serveBitcoin(300))
			requireRounds(t, r.feed, "BTC-USD", 300, 300, 0)
			if hasNewOwner {
				r.options.StateOwner = "second"
			} else {
				r.config.Sources[0].URL += "?version=2"
				r.config.Sources[1].URL += "?version=2"
			}
			r.restartFeed(time.Second)
			requireRounds(t, r.feed, "BTC-USD", 0, 0, 0, 0)
		})
	}
}

// The new URLs fail until a second restart, and then serve a book that has long been frozen at another price.
func TestHistoryOfAnotherEndpointIsNoEvidenceAfterASecondRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := switchAfter(194*time.Second, serveStatus(503), serveConstant("BTC-USD", 100.2))
		vendor := switchAfter(188500*time.Millisecond, serveEachMinute(time.Hour), frozen)
		r := startRestartTest(t, vendor, vendor)
		r.sampleUntil(184 * time.Second)
		requireRounds(t, r.feed, "BTC-USD", 100)
		for index := range r.config.Sources {
			r.config.Sources[index].URL += "?version=2"
		}
		r.restartFeed(time.Second)
		requireRounds(t, r.feed, "BTC-USD", 0)
		r.restartFeed(2 * time.Second)
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
	})
}

func TestSavedSourceWithoutANameIsFoundByItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRestartTest(t, serveBitcoin(100), serveBitcoin(100))
		r.stop()
		first, second := &quoteTable{}, &quoteTable{}
		saved := []savedSource{{r.feed.sources[0].computeStateKey(), first}, {computeDigest("another endpoint"), second}}
		matches := matchSavedSources(r.feed.sources, saved)
		require.Same(t, first, matches[0].table)
		require.Same(t, second, matches[1].table)
	})
}

// Two vendors freeze behind replicas that alternate in each period, and the third falls to 80.
func TestNewURLRevivesNoFrozenReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = time.Minute
		replicas := serveWithMovingPair(func() map[string]any {
			elapsed := time.Since(virtualStart).Truncate(restartPeriod)
			return map[string]any{"BTC-USD": 100 + min(elapsed, frozenAt-elapsed%(2*restartPeriod)).Seconds()*1e-5}
		})
		r := startThreeVendors(t, replicas, replicas, switchAfter(frozenAt+time.Second, serveBitcoin(100), serveBitcoin(80)))
		r.sampleUntil(frozenAt + 10*time.Second)
		r.config.Sources[0].URL += "?version=2"
		r.config.Sources[1].URL += "?version=2"
		r.restartFeed(time.Second)
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0, 0)
	})
}
