package feed

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Vendor y of the rate fails. USDT then falls to 0.8 at x, and BTC-USD stays at 100.
func TestKnownDepegWithOneVendorOfTheRateHasNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const converted, rateOnly = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']", "\npairs = ['USDT-USD']"
		pegged := serveMoving(map[string]float64{"BTC-USDT": 100})
		tether := switchAfter(time.Minute, pegged, serveMoving(map[string]float64{"BTC-USDT": 125}))
		rate := serveMoving(map[string]float64{"USDT-USD": 1})
		config := ParseConfig(t, FormatSources("a"+converted, "b"+converted, "x"+rateOnly, "y"+rateOnly))
		f := StartMockFeed(t, 10*time.Second, config, MockVendors{
			"a": tether, "b": tether,
			"x": switchAfter(time.Minute, rate, serveMoving(map[string]float64{"USDT-USD": 0.8})),
			"y": switchAfter(30*time.Second, rate, serveStatus(500)),
		})
		requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100)
		time.Sleep(time.Minute)

		var violation error
		if price := SampleNextRound(f, "BTC-USD")[0]; price == chain.NoPrice {
			violation = errors.New("BTC-USD has no price, although every vendor that responds is right")
		} else {
			requirePrice(t, 100, price)
		}
		knownbug.ExpectFailure(t, "KE24", violation)
	})
}
