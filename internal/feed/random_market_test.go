package feed_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const (
	propertyPairCount  = 40
	propertyRoundCount = 24
	maxRandomLatency   = 350 * time.Millisecond
)

// quoteAlteration changes a vendor's quote of the pair at index before it is served.
type quoteAlteration func(index int, quote *market.Quote)

// randomVendor is one vendor of a randomCase.
type randomVendor struct {
	isFaulty, isConverted, isListedTwice bool
	// isUnlisted is indexed by pair.
	isUnlisted []bool
	alter      quoteAlteration
	latency    time.Duration
	// failsAt is zero for a vendor without an outage.
	failsAt time.Time
	// partialFreezeIndex is the index in Config.Faults of a freeze of some of the vendor's pairs, or 0.
	partialFreezeIndex int
}

// randomCase is a market with thin and pegged pairs, crashes and a depeg, and one validator with 3 to 5 vendors.
// Each vendor may lack pairs, and may quote in USDT.
type randomCase struct {
	random  *rand.Rand
	period  time.Duration
	config  market.Config
	vendors []randomVendor
	// restartRound is the round before which the validator restarts, or -1.
	restartRound int
	// downtime, if set, precedes the restart, which then keeps the history of the quotes.
	downtime time.Duration
	// isBusy means that every book is right and has recent orders.
	isBusy bool
}

func drawCase(seed uint64) *randomCase {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &randomCase{random: random, period: accuracyPeriods[seed%3], config: market.NewStreamingConfig()}
	c.restartRound = max(-1, random.IntN(2*propertyRoundCount)-propertyRoundCount)
	c.config.Seed = random.Int64()
	c.config.Pairs = propertyPairCount
	c.config.Spreads = []string{market.SpreadsNarrow, market.SpreadsReal}[seed/3%2]
	for index := range 4 {
		c.config.Faults = append(c.config.Faults, market.Fault{
			Kind: market.KindPriceJump, Start: c.drawTime(), Factor: 0.8 + 0.4*random.Float64(),
			PairFraction: 0.5 + 0.5*random.Float64(), Pegged: index == 0,
		})
	}

	for range 3 + random.IntN(3) {
		vendor := randomVendor{isConverted: random.IntN(2) == 0, alter: func(int, *market.Quote) {}}
		for range propertyPairCount {
			vendor.isUnlisted = append(vendor.isUnlisted, random.IntN(5) == 0)
		}
		c.vendors = append(c.vendors, vendor)
	}
	return c
}

func (c *randomCase) drawTime() time.Time {
	return time.Now().Add(time.Duration(c.random.Int64N(propertyRoundCount * int64(c.period))))
}

// drawBias is log-uniform from 10 bps to a factor of 20,000, and every second one is near the agreement limit.
func drawBias(random *rand.Rand) float64 {
	magnitude := math.Pow(10, 4*random.Float64()-3)
	if random.IntN(2) == 0 {
		magnitude = 0.002 + 0.012*random.Float64()
	}
	return math.Exp(magnitude * float64(1-2*random.IntN(2)))
}

// drawVendorFault returns a fault without its vendors and times.
func drawVendorFault(random *rand.Rand, period time.Duration) market.Fault {
	fraction := 0.1 + 0.9*random.Float64()
	timestamps := []string{market.TimestampsFresh, market.TimestampsFrozen}[random.IntN(2)]
	delay := tomlfile.Duration{Duration: time.Duration(float64(period) * (0.2 + 10*random.Float64()))}
	faults := []market.Fault{
		{Kind: market.KindVendorFreeze, PairFraction: fraction, Timestamps: timestamps},
		{Kind: market.KindVendorHalt, PairFraction: fraction},
		{Kind: market.KindVendorDelist, PairFraction: fraction},
		{Kind: market.KindVendorOutlier, Probability: fraction, Factor: drawBias(random)},
		{Kind: market.KindVendorSpread, PairFraction: fraction, SpreadBps: 1000 * random.Float64()},
		{Kind: market.KindVendorLag, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorCache, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorFlap, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorClock, Delay: delay},
	}
	return faults[random.IntN(len(faults))]
}

// newDeception biases some pairs from some time on, or holds their price while the sizes grow.
// In a third of the cases all prices have the same bias, so they are consistent.
func newDeception(random *rand.Rand, period time.Duration) quoteAlteration {
	start := time.Now().Add(time.Duration(random.IntN(12)) * period)
	isCoordinated := random.IntN(3) == 0
	commonBias := drawBias(random)
	biases := make([]float64, propertyPairCount)
	for index := range biases {
		biases[index] = []float64{1, 0, drawBias(random), drawBias(random)}[random.IntN(4)]
		if isCoordinated {
			biases[index] = commonBias
		}
	}

	heldQuotes := make([]market.Quote, propertyPairCount)
	return func(index int, quote *market.Quote) {
		switch bias := biases[index]; {
		case !time.Now().After(start):
			heldQuotes[index] = *quote
		case bias == 0:
			quote.Bid = heldQuotes[index].Bid
			quote.Ask = heldQuotes[index].Ask
			quote.BidSize = float64(time.Now().UnixMilli())
		default:
			quote.Bid *= bias
			quote.Ask *= bias
		}
	}
}

// addWrongVendor gives one vendor up to three faults and a deception.
func (c *randomCase) addWrongVendor() {
	index := c.random.IntN(len(c.vendors))
	for range c.random.IntN(4) {
		fault := drawVendorFault(c.random, c.period)
		fault.Vendors = []int{index}
		fault.Start = c.drawTime().Add(-4 * c.period)
		fault.Duration.Duration = time.Duration(c.random.IntN(20)) * c.period
		c.config.Faults = append(c.config.Faults, fault)
	}

	wrong := &c.vendors[index]
	wrong.isFaulty = true
	wrong.isListedTwice = c.random.IntN(3) == 0
	wrong.alter = newDeception(c.random, c.period)
}

// selectHealthyVendor marks all other vendors as faulty, and returns their indexes. The healthy one lists every pair in USD,
// so it shows every move.
func (c *randomCase) selectHealthyVendor() (faultyIndexes []int) {
	healthyIndex := c.random.IntN(len(c.vendors))
	for index := range c.vendors {
		if index == healthyIndex {
			c.vendors[index].isConverted = false
			clear(c.vendors[index].isUnlisted)
		} else {
			c.vendors[index].isFaulty = true
			faultyIndexes = append(faultyIndexes, index)
		}
	}
	return faultyIndexes
}

// addStoppedVendors freezes, halts or delays most of the vendors at one instant. The polled format shows no halt.
func (c *randomCase) addStoppedVendors() {
	start := c.drawTime().Add(-4 * c.period)
	for _, index := range c.selectHealthyVendor() {
		faults := []market.Fault{
			{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFresh, PairFraction: 0.05 + 0.95*c.random.Float64()},
			{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFrozen},
			{Kind: market.KindVendorHalt},
			{Kind: market.KindVendorCancelOnly},
			{Kind: market.KindVendorLag, Timestamps: market.TimestampsFrozen, Delay: tomlfile.Duration{Duration: 25 * time.Second}},
		}
		fault := faults[c.random.IntN(len(faults))]
		fault.Vendors = []int{index}
		fault.Start = start
		if c.random.IntN(5) == 0 {
			continue
		}
		if fault.PairFraction > 0 {
			c.vendors[index].partialFreezeIndex = len(c.config.Faults)
		}
		c.config.Faults = append(c.config.Faults, fault)
	}
}

// addStoppedVendorsWithOwnRates is addStoppedVendors, but a vendor whose rate is frozen derives its active USDT books from that rate.
func (c *randomCase) addStoppedVendorsWithOwnRates() {
	c.addStoppedVendors()
	for index := range c.vendors {
		c.vendors[index].partialFreezeIndex = 0
	}
}

// addFaultsAndRestart lets the moves and the faults begin before, during or after the downtime.
func (c *randomCase) addFaultsAndRestart() {
	[]func(){c.addWrongVendor, c.addStoppedVendors}[c.random.IntN(2)]()
	c.restartRound = 1 + c.random.IntN(propertyRoundCount/2)
	c.downtime = 1 + time.Duration(c.random.Int64N(int64(propertyRoundCount/2*c.period)))
}

// addChangeOfUnit divides some prices of all vendors but one by 100. A restart would lose the only evidence of that.
func (c *randomCase) addChangeOfUnit() {
	start := time.Now().Add(4*c.period + time.Duration(c.random.Int64N(12*int64(c.period))))
	c.restartRound = -1
	c.config.MaxQuietMs = 1000
	for _, vendorIndex := range c.selectHealthyVendor() {
		c.vendors[vendorIndex].alter = func(index int, quote *market.Quote) {
			if index%4 == 3 && time.Now().After(start) {
				quote.Bid /= 100
				quote.Ask /= 100
			}
		}
	}
}

// addOutageAndLatency makes the vendors busy and slow, and fails one of them from some time on.
func (c *randomCase) addOutageAndLatency() {
	c.config.MaxQuietMs = 250
	c.isBusy = true
	for index := range c.vendors {
		clear(c.vendors[index].isUnlisted)
		c.vendors[index].latency = time.Duration(c.random.Int64N(int64(maxRandomLatency)))
	}
	c.vendors[c.random.IntN(len(c.vendors))].failsAt = c.drawTime()
}

// serveVendors returns the validator's configuration and the handlers of its sources.
func (c *randomCase) serveVendors(t *testing.T, test *bookTest) (feed.Config, feed.MockVendors) {
	var text string
	handlers := feed.MockVendors{}
	for index, vendor := range c.vendors {
		name := fmt.Sprint("v", index)
		keys := bookFormat
		if vendor.isConverted {
			keys += "convert_via = 'USDT-USD'\n"
		}
		text += feed.FormatSources(name + "\n" + keys)
		if vendor.isListedTwice {
			text += fmt.Sprintf("[[feed.sources]]\nname = 'again'\nurl = 'http://127.0.0.1/%s/?again'\n%s", name, keys)
		}
		symbols, alter := vendor.newListing(test, index)
		handlers[name] = vendor.addTransportFaults(feed.Serialize(serveView(test.market.NewView(index, 0), symbols, alter)))
	}
	return feed.ParseConfig(t, text), handlers
}

func (v randomVendor) hasFailed() bool { return !v.failsAt.IsZero() && time.Now().After(v.failsAt) }

func (v randomVendor) addTransportFaults(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if v.hasFailed() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		handler(writer, request)
		time.Sleep(v.latency)
	}
}

// newListing returns the vendor's symbols, and the alteration that converts its quotes to them.
func (v randomVendor) newListing(test *bookTest, vendorIndex int) ([]string, quoteAlteration) {
	rateIndex := slices.Index(test.pairs, "USDT-USD")
	symbols := slices.Clone(test.pairs)
	for index, pair := range symbols {
		if v.isConverted && strings.HasSuffix(pair, "-USD") && index != rateIndex {
			symbols[index] += "T"
		}
	}

	// A freeze of the vendor's own rate leaves its other books right. At the frozen rate they would be active and wrong in a depeg.
	var frozenIndexes []int
	if v.partialFreezeIndex > 0 {
		frozenIndexes = test.market.FaultPairs(v.partialFreezeIndex)
	}
	isRateFrozen := slices.Contains(frozenIndexes, rateIndex)

	ownRate, trueRate := 1.0, 1.0
	rateView := test.market.NewView(vendorIndex, 0)
	return symbols, func(index int, quote *market.Quote) {
		if index == 0 && v.isConverted {
			rateQuote := rateView.ComputeQuotes(time.Now())[rateIndex]
			ownRate = cmp.Or((rateQuote.Bid+rateQuote.Ask)/2, ownRate)
			trueRate = test.market.TruePrices(time.Now())[rateIndex].Float64()
		}
		if symbols[index] != test.pairs[index] {
			rate := ownRate
			if isRateFrozen && !slices.Contains(frozenIndexes, index) {
				rate = trueRate
			}
			quote.Bid /= rate
			quote.Ask /= rate
		}
		v.alter(index, quote)
		if v.isUnlisted[index] {
			*quote = market.Quote{}
		}
	}
}
