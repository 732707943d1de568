package feed

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

// One of two vendors of the rate fails, and USDT falls to 0.9 while X stays at 100. The other holds the rate at 1, and derives its
// direct quote from the converted books. A rise of X to 111.1 at a constant rate is the same input.
func TestLastVendorOfARateDoesNotConfirmItWithItsDirectQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func(elapsed time.Duration) float64 { return interpolate(1, 0.9, 2*time.Minute, gapStep, elapsed) }
		direct := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(1, elapsed), "X-USD": newStreamQuote(100/getRate(elapsed), elapsed)}
		})
		converted := scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(100/getRate(elapsed), elapsed)}
		}}
		s := startScriptedTest(t, direct, failAfter(time.Minute, direct), converted, converted)
		requirePrice(t, 0, s.sampleUntil(3*time.Minute))
		requireBounds(t, s.feed, 100, 1300)
		requirePrice(t, 0, s.sampleUntil(time.Hour))
	})
}

// One of two vendors of the rate fails after a minute, and all prices are constant.
func TestContinuedRateAgesAndExpiresWithItsLastAgreement(t *testing.T) {
	direct := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"USDT-USD": newStreamQuote(1, elapsed)} })
	converted := newConvertedVendor(func(time.Duration) float64 { return 100 }, func(time.Duration) float64 { return 1 })
	vendors := []scriptedVendor{direct, failAfter(time.Minute, direct), converted, converted}
	synctest.Test(t, func(t *testing.T) {
		s := startScriptedTest(t, vendors...)
		requirePrice(t, 100, s.sampleUntil(4*time.Minute))
		require.GreaterOrEqual(t, *s.feed.Inspect().Pairs[0].EvidenceAgeMs, (2 * time.Minute).Milliseconds())
		requirePrice(t, 0, s.sampleUntil(7*time.Minute))
		require.Equal(t, chain.NoPrice, s.feed.Inspect().Pairs[0].Estimate)
	})
	// The direct book of a further vendor is the second vote.
	synctest.Test(t, func(t *testing.T) {
		independent := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
		requirePrice(t, 100, startScriptedTest(t, append(vendors, independent)...).sampleUntil(7*time.Minute))
	})
}
