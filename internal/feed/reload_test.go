package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

func TestSharedExclusionRemovesALocalMapping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := FormatSources("a\nsymbols.XAU-USD = {symbol = 'gold', market = 'XAU-USD'}")
		f, reload := startPolicyFeed(t, config, "version = 1", MockVendors{"a": serveMoving(map[string]float64{"gold": 25})})
		requireRounds(t, f, "XAU-USD", 25)
		require.NoError(t, reload("version = 1\n[sources.a]\nexclude_pairs = ['xau/usd']"))
		requireRounds(t, f, "XAU-USD", 0)
	})
}

// Two of three streams change the unit of X-USD, which then leaves the plan for a while.
func TestJumpIsRememberedWhileItsPairIsNotPlanned(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					if vendorIndex < 2 && elapsed > 2*gapPeriod {
						return newStreamQuote(3, elapsed)
					}
					return newStreamQuote(300, elapsed)
				})
				requirePrice(t, 300, g.sampleAt(2*gapPeriod))
				requirePrice(t, 0, g.sampleAt(3*gapPeriod))

				g.feed.SetPairs([]string{"BUSY-USD"})
				if restarts {
					g.restartAt(3*gapPeriod + 4*time.Second)
				}
				g.feed.SetPairs([]string{"X-USD", "BUSY-USD"})
				for round := range time.Duration(4) {
					requirePrice(t, 0, g.sampleAt((4+round)*gapPeriod))
				}
			})
		})
	}
}

func TestClosedPairHidesNoOpenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := "version = 1\n[schedules.fx]\ntime_zone = 'UTC'\nopen = ['Mon-Fri 00:00-24:00']\n[pairs.EUR-USD]\nschedule = 'fx'"
		f, _ := startPolicyFeed(t, FormatSources("a"), policy, MockVendors{"a": serveBitcoin(100)})
		f.SetPairs([]string{"BTC-USD", "EUR-USD"})
		require.Equal(t, 1, f.CountOpenPairs([]string{"BTC-USD"}))
		require.Equal(t, 2, f.CountOpenPairs([]string{"EUR-USD", "BTC-USD", "NEW-USD"}))
		require.Zero(t, f.CountOpenPairs([]string{"EUR-USD"}))
	})
}
