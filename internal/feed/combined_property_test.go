package feed

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

const (
	combinedDuration = 6 * time.Minute
	// combinedFaultsAt ends the time in which every vendor is right.
	combinedFaultsAt = 2 * time.Minute
)

// priceMove multiplies a price by factor, at a constant speed for duration from start.
type priceMove struct {
	start, duration time.Duration
	factor          float64
}

type priceMoves []priceMove

// computePrice returns the product of the moves at elapsed, and the last time at which it changed.
func (moves priceMoves) computePrice(elapsed time.Duration) (price float64, changedAt time.Duration) {
	price = 1
	for _, move := range moves {
		if elapsed > move.start {
			price *= math.Pow(move.factor, interpolate(0, 1, move.start, move.duration, elapsed))
			changedAt = max(changedAt, min(elapsed, move.start+move.duration))
		}
	}
	return price, changedAt
}

// combinedVendor follows the market at once, and also has an order every orderInterval.
type combinedVendor struct {
	scriptedVendor
	seed          uint64
	spreadBps     float64
	orderInterval time.Duration
	// The vendor freezes X at frozenAt, or multiplies it by bias from biasedAt. Zero means never.
	frozenAt, biasedAt time.Duration
	bias               float64
	// outlierFactors has the sizes of the outliers, which are outlierShare of its books of X from combinedFaultsAt on.
	outlierFactors []float64
	outlierShare   float64
}

// combinedCase has one wrong vendor, or frozen vendors beside one that follows the market, or only outliers.
type combinedCase struct {
	assetMoves, rateMoves priceMoves
	vendors               []combinedVendor
	restartAt, downtime   time.Duration
	// rightBookTimes has the times at which the first vendor has served a book that is no outlier.
	rightBookTimes []time.Duration
}

func drawCombinedCase(seed uint64) *combinedCase {
	random := rand.New(rand.NewPCG(seed, 3))
	drawTime := func() time.Duration {
		return combinedFaultsAt + time.Duration(random.Int64N(int64(combinedDuration-combinedFaultsAt)))
	}
	drawMove := func(factors ...float64) priceMove {
		duration := []time.Duration{1, 2 * time.Second, 30 * time.Second}[random.IntN(3)]
		return priceMove{drawTime(), duration, factors[random.IntN(len(factors))]}
	}
	c := &combinedCase{restartAt: drawTime() * time.Duration(random.IntN(2)), downtime: time.Duration(1+random.IntN(60)) * time.Second}
	for range 3 {
		c.assetMoves = append(c.assetMoves, drawMove(0.2, 0.7, 0.85, 0.97, 0.99, 1.02, 1.3))
	}
	c.rateMoves = priceMoves{drawMove(1, 0.9, 0.98)}

	frozenAt, faultKind := drawTime(), random.IntN(3)
	for index := range 3 + random.IntN(3) {
		vendor := combinedVendor{
			seed: random.Uint64(), spreadBps: []float64{2, 2, 20, 60}[random.IntN(4)],
			orderInterval: []time.Duration{gapStep, 2 * time.Second, 15 * time.Second}[random.IntN(3)],
		}
		vendor.isPolled, vendor.isConverted, vendor.isInverted = random.IntN(2) == 0, random.IntN(3) == 0, random.IntN(3) == 0
		vendor.latency = []time.Duration{0, 100 * time.Millisecond, 1500 * time.Millisecond}[random.IntN(3)]
		switch {
		case faultKind == 0 && index == 0:
			vendor.biasedAt, vendor.bias = drawTime(), []float64{0.1, 0.97, 1.01, 1.5}[random.IntN(4)]
		case faultKind == 1 && index > 0:
			vendor.frozenAt = frozenAt
		}
		if (faultKind > 0 || index == 0) && random.IntN(3) > 0 {
			vendor.outlierFactors = [][]float64{{10}, {1000, 1.5}, {1.03, 1.5, 10}}[random.IntN(3)]
			vendor.outlierShare = []float64{0.05, 0.2}[random.IntN(2)]
		}
		vendor.getBooks = func(elapsed time.Duration) bookMap { return c.listBooks(&vendor, elapsed) }
		c.vendors = append(c.vendors, vendor)
	}
	return c
}

func (c *combinedCase) getPrice(elapsed time.Duration) float64 {
	factor, _ := c.assetMoves.computePrice(elapsed)
	return 100 * factor
}

// computeBook returns the book of X at v, before its inversion, and the factor of its outlier.
func (c *combinedCase) computeBook(v *combinedVendor, elapsed time.Duration) (book stream.Quote, outlierFactor float64) {
	quotedAt := elapsed
	if v.frozenAt != 0 {
		quotedAt = min(elapsed, v.frozenAt)
	}
	price, changedAt := c.assetMoves.computePrice(quotedAt)
	if v.isConverted {
		rate, rateChangedAt := c.rateMoves.computePrice(quotedAt)
		price, changedAt = price/rate, max(changedAt, rateChangedAt)
	}
	if v.biasedAt != 0 && elapsed > v.biasedAt {
		price *= v.bias
	}
	outlierFactor = 1
	draws := rand.New(rand.NewPCG(v.seed, uint64(max(changedAt, elapsed.Truncate(v.orderInterval)))))
	if len(v.outlierFactors) > 0 && elapsed > combinedFaultsAt && draws.Float64() < v.outlierShare {
		outlierFactor = math.Pow(v.outlierFactors[draws.IntN(len(v.outlierFactors))], float64(1-2*draws.IntN(2)))
	}
	return newBook(100*price*outlierFactor, v.spreadBps, max(changedAt, quotedAt.Truncate(v.orderInterval))), outlierFactor
}

func (c *combinedCase) listBooks(v *combinedVendor, elapsed time.Duration) bookMap {
	rate, _ := c.rateMoves.computePrice(elapsed)
	book, outlierFactor := c.computeBook(v, elapsed)
	if v.seed == c.vendors[0].seed && outlierFactor == 1 {
		c.rightBookTimes = append(c.rightBookTimes, elapsed)
	}
	currency := map[bool]string{false: "USD", true: "USDT"}[v.isConverted]
	symbol := "X-" + currency
	if v.isInverted {
		symbol, book.Bid, book.Ask = currency+"-X", 1/book.Ask, 1/book.Bid
	}
	return bookMap{symbol: book, "USDT-USD": newStreamQuote(rate, elapsed)}
}

// findMiss describes bounds that are over 50 bps from every price that the market has had in the last blindTime.
func (c *combinedCase) findMiss(status PairStatus, elapsed, blindTime time.Duration) error {
	lowest, highest := math.Inf(1), 0.0
	for age := time.Duration(0); age < blindTime+50*time.Millisecond; age += 50 * time.Millisecond {
		price := c.getPrice(elapsed - min(age, blindTime))
		lowest, highest = min(lowest, price), max(highest, price)
	}
	if status.Estimate == chain.NoPrice || !(status.LowerBound.Float64() > highest*1.005 || status.UpperBound.Float64() < lowest/1.005) {
		return nil
	}
	text, _ := json.Marshal(status)
	return fmt.Errorf("at %s the market is %v, and the report is %s", elapsed, c.getPrice(elapsed), text)
}

// measureBlindTime returns the time before elapsed in which no vendor may have shown a move. That is the age of the slowest poll,
// or beside frozen vendors that of the last right book.
func (c *combinedCase) measureBlindTime(elapsed time.Duration) (blindTime time.Duration) {
	if frozenAt := c.vendors[1].frozenAt; frozenAt != 0 && frozenAt < elapsed {
		for _, servedAt := range slices.Backward(c.rightBookTimes) {
			if !c.vendors[0].isPolled || servedAt+c.vendors[0].latency < elapsed {
				blindTime = elapsed - max(servedAt, frozenAt)
				break
			}
		}
	}
	for _, vendor := range c.vendors {
		if vendor.isPolled {
			blindTime = max(blindTime, maxBaseLead+vendor.latency*3/2)
		}
	}
	return blindTime
}

// CheckCombinedFaults runs the case of seed. It returns the number of samples, of those with bounds within 5%, and each miss.
func CheckCombinedFaults(t *testing.T, seed uint64) (sampleCount, boundedCount int, misses []error) {
	synctest.Test(t, func(t *testing.T) {
		c := drawCombinedCase(seed)
		var scripts []scriptedVendor
		for _, vendor := range c.vendors {
			scripts = append(scripts, vendor.scriptedVendor)
		}
		s := startScriptedTest(t, scripts...)
		s.sampleUntil(combinedFaultsAt)
		for elapsed := combinedFaultsAt; elapsed < combinedDuration; {
			if c.restartAt != 0 && elapsed >= c.restartAt-gapPeriod {
				c.restartAt = 0
				s.restartAfter(c.downtime)
			}
			s.sampleUntil(time.Since(virtualStart) + gapPeriod)
			elapsed = time.Since(virtualStart)
			status := s.feed.Inspect().Pairs[0]
			if sampleCount++; status.UpperBound.Float64() <= 1.05*status.LowerBound.Float64() {
				boundedCount++
			}
			if miss := c.findMiss(status, elapsed, c.measureBlindTime(elapsed)); miss != nil {
				misses = append(misses, fmt.Errorf("%w\n%+v %+v %+v", miss, c.assetMoves, c.rateMoves, c.vendors))
			}
		}
	})
	return sampleCount, boundedCount, misses
}
