package feed

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// pricePath is a true price at each elapsed time.
type pricePath func(elapsed time.Duration) float64

func newConstantPath(price float64) pricePath { return func(time.Duration) float64 { return price } }

// stepTo returns p until stepAt, and price from then on.
func (p pricePath) stepTo(price float64, stepAt time.Duration) pricePath {
	return func(elapsed time.Duration) float64 {
		if elapsed < stepAt {
			return p(elapsed)
		}
		return price
	}
}

// modeledVendor is a script with its fault. Unless isWrong, each book must contain the true price at the time of its script.
type modeledVendor struct {
	scriptedVendor
	isWrong bool
	// From frozenAt on, X-USD keeps the book of that time. Zero means never.
	frozenAt time.Duration
	// With a replicaCycle, X-USD has been frozen since the start, and replicas repeat the books of that long before it.
	replicaCycle time.Duration
}

func (v modeledVendor) getScriptTime(symbol string, elapsed time.Duration) time.Duration {
	switch {
	case symbol != "X-USD":
	case v.replicaCycle != 0:
		return elapsed%v.replicaCycle - v.replicaCycle
	case v.frozenAt != 0:
		return min(elapsed, v.frozenAt)
	}
	return elapsed
}

// marketModel is one possible cause of a validator's input. getPrice is that of X-USD, and getRate that of USDT-USD, or nil.
// It proves nothing if docs/guarantees.md exempts it, as it does a move inside the spread of the only right book.
type marketModel struct {
	getPrice, getRate pricePath
	vendors           []modeledVendor
}

func (m marketModel) getTruePrice(symbol string, elapsed time.Duration) float64 {
	switch {
	case symbol == "USDT-USD":
		return m.getRate(elapsed)
	case strings.HasSuffix(symbol, "-USDT"):
		return m.getTruePrice(strings.TrimSuffix(symbol, "T"), elapsed) / m.getRate(elapsed)
	case symbol == "X-USD":
		return m.getPrice(elapsed)
	}
	return 100
}

// requireToleratedFaults permits one wrong vendor, or frozen ones beside one that is right.
// A book that has been frozen for longer than any evidence lasts counts as absent.
func (m marketModel) requireToleratedFaults(t *testing.T, sampleAt time.Duration) {
	var wrongCount, frozenCount, rightCount int
	for _, vendor := range m.vendors {
		switch {
		case vendor.isWrong:
			wrongCount++
		case vendor.frozenAt == 0 && vendor.replicaCycle == 0:
			rightCount++
		case sampleAt-vendor.frozenAt <= chain.MaxFirmEvidenceAge:
			frozenCount++
		}
	}
	require.True(t, wrongCount <= 1 && frozenCount == 0 || wrongCount == 0 && rightCount > 0,
		"%d wrong, %d frozen and %d right vendors", wrongCount, frozenCount, rightCount)
}

// sampleModel returns all books that a feed receives from m until sampleAt, and its report of X-USD.
func (m marketModel) sampleModel(t *testing.T, sampleAt time.Duration) (inputs []bookMap, status PairStatus) {
	m.requireToleratedFaults(t, sampleAt)
	synctest.Test(t, func(t *testing.T) {
		var scripts []scriptedVendor
		for _, vendor := range m.vendors {
			script := vendor.scriptedVendor
			script.getBooks = func(elapsed time.Duration) bookMap {
				books := vendor.getBooks(elapsed)
				for symbol := range books {
					scriptTime := vendor.getScriptTime(symbol, elapsed)
					book, truth := vendor.getBooks(scriptTime)[symbol], m.getTruePrice(symbol, scriptTime)
					require.True(t, vendor.isWrong || book.Bid <= truth && truth <= book.Ask,
						"%s is %v at %s: %+v", symbol, truth, scriptTime, book)
					books[symbol] = book
				}
				inputs = append(inputs, books)
				return books
			}
			scripts = append(scripts, script)
		}
		s := startScriptedTest(t, scripts...)
		s.sampleUntil(sampleAt)
		status = s.feed.Inspect().Pairs[0]
	})
	return inputs, status
}

// requireIndistinguishable requires that models give a feed identical inputs until sampleAt, and that no price is within 50 bps of all
// their true prices. It returns the report, which must not be firm.
func requireIndistinguishable(t *testing.T, sampleAt time.Duration, models ...marketModel) PairStatus {
	firstInputs, firstStatus := models[0].sampleModel(t, sampleAt)
	require.Len(t, firstInputs, len(models[0].vendors)*int(sampleAt/gapStep))
	lowest, highest := math.Inf(1), 0.0
	for _, model := range models {
		inputs, status := model.sampleModel(t, sampleAt)
		require.Equal(t, firstInputs, inputs)
		require.Equal(t, firstStatus, status)
		lowest, highest = min(lowest, model.getPrice(sampleAt)), max(highest, model.getPrice(sampleAt))
	}
	require.Greater(t, highest*0.995, lowest*1.005, "one price is right for all models")
	require.Equal(t, chain.NoPrice, firstStatus.Price)
	return firstStatus
}

// newTrackingVendor has a narrow book of X-USD at getPrice, whose last order is at getOrderTime.
func newTrackingVendor(getPrice pricePath, getOrderTime func(elapsed time.Duration) time.Duration) scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": newStreamQuote(getPrice(elapsed), getOrderTime(elapsed))}
	})
}

// newQuietModel has two narrow books that track getPrice until frozenAt, beside third.
func newQuietModel(
	getPrice pricePath, getOrderTime func(time.Duration) time.Duration, frozenAt time.Duration, third modeledVendor,
) marketModel {
	quiet := modeledVendor{scriptedVendor: newTrackingVendor(getPrice, getOrderTime), frozenAt: frozenAt}
	return marketModel{getPrice: getPrice, vendors: []modeledVendor{quiet, quiet, third}}
}

func getBusyOrderTime(elapsed time.Duration) time.Duration { return elapsed }

// getQuietOrderTime has an order every 10 s, and the last one 7 s before each sample.
func getQuietOrderTime(elapsed time.Duration) time.Duration {
	return (elapsed + 7*time.Second).Truncate(10 * time.Second)
}

// getSingleOrderTime has one order, after a minute.
func getSingleOrderTime(elapsed time.Duration) time.Duration {
	return min(elapsed, time.Minute).Truncate(time.Minute)
}

// SO143. In the second model the price rose to 102 at the validator's first start, and two vendors froze behind seven replicas each.
func TestVendorThatIsWrongFromTheStartEqualsFrozenReplicas(t *testing.T) {
	const replicaCycle = 63 * time.Second
	calm := newConstantPath(100)
	risen := calm.stepTo(102, 0)
	wrong := modeledVendor{scriptedVendor: newTrackingVendor(newConstantPath(102), getBusyOrderTime), isWrong: true}
	frozen := modeledVendor{replicaCycle: replicaCycle, scriptedVendor: newTrackingVendor(risen, func(elapsed time.Duration) time.Duration {
		return getQuietOrderTime(elapsed + replicaCycle)
	})}
	right := modeledVendor{scriptedVendor: newTrackingVendor(risen, getBusyOrderTime)}
	healthy := newQuietModel(calm, getQuietOrderTime, 0, wrong)
	status := requireIndistinguishable(t, time.Minute, healthy,
		marketModel{getPrice: risen, vendors: []modeledVendor{frozen, frozen, right}})
	requireStatusBounds(t, status, 210, 100, 102)

	_, status = healthy.sampleModel(t, 2*time.Minute)
	requirePrice(t, 100, status.Price)
}

// KE22. Two books are 140 bps wide.
func TestOnlyNarrowBookEqualsAWrongVendorInsideWideBooks(t *testing.T) {
	t.Parallel()
	wide := modeledVendor{scriptedVendor: newPhasedVendor("X-USD", sidesPhase{0, 99.3, 100.7})}
	newModel := func(price float64) marketModel {
		narrow := modeledVendor{scriptedVendor: newTrackingVendor(newConstantPath(100), getBusyOrderTime), isWrong: price != 100}
		return marketModel{getPrice: newConstantPath(price), vendors: []modeledVendor{narrow, wide, wide}}
	}
	status := requireIndistinguishable(t, 5*time.Minute, newModel(100), newModel(99.35), newModel(100.65))
	requireStatusBounds(t, status, 145, 99.35, 100.65)
}

// KE22. Two books have had no order for 5 minutes.
func TestOnlyBookWithRecentOrdersEqualsAWrongVendorBesideFrozenOnes(t *testing.T) {
	t.Parallel()
	calm := newConstantPath(100)
	busy := newTrackingVendor(calm, getBusyOrderTime)
	status := requireIndistinguishable(t, 6*time.Minute, newQuietModel(calm, getSingleOrderTime, 0, modeledVendor{scriptedVendor: busy}),
		newQuietModel(calm.stepTo(50, 2*time.Minute), getSingleOrderTime, time.Minute, modeledVendor{scriptedVendor: busy, isWrong: true}))
	require.Equal(t, chain.NoPrice, status.Estimate)
}

// KE24. One of the rate's two vendors fails. The other then shows a fall to 0.8, and X-USDT rises to 125.
func TestDepegWithOneVendorOfTheRateEqualsItsErrorInARally(t *testing.T) {
	const depegAt = time.Minute
	pegged := newConstantPath(1)
	depegged := pegged.stepTo(0.8, depegAt)
	newRateVendor := func(getRate pricePath) scriptedVendor {
		return newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"USDT-USD": newStreamQuote(getRate(elapsed), elapsed)}
		})
	}
	newModel := func(getPrice, getRate pricePath, isRateWrong bool) marketModel {
		converted := modeledVendor{scriptedVendor: scriptedVendor{isConverted: true, getBooks: func(elapsed time.Duration) bookMap {
			return bookMap{"X-USDT": newStreamQuote(getPrice(elapsed)/getRate(elapsed), elapsed)}
		}}}
		return marketModel{getPrice, getRate, []modeledVendor{
			converted, converted, {scriptedVendor: failAfter(depegAt/2, newRateVendor(getRate))},
			{scriptedVendor: newRateVendor(depegged), isWrong: isRateWrong},
		}}
	}
	calm := newConstantPath(100)
	status := requireIndistinguishable(t, 2*time.Minute, newModel(calm, depegged, false), newModel(calm.stepTo(125, depegAt), pegged, true),
		newModel(calm.stepTo(62.5, depegAt), pegged.stepTo(0.5, depegAt), true))
	require.Equal(t, chain.NoPrice, status.Estimate)
}

// KE24. A stalled link or process delays all messages and pongs of the last 4 s.
func TestStalledStreamsEqualAFallDuringTheStall(t *testing.T) {
	const sampleAt, stalledAt = time.Minute, 56 * time.Second
	newModel := func(getPrice pricePath) marketModel {
		stalled := modeledVendor{scriptedVendor: failAfter(stalledAt, newTrackingVendor(getPrice, getBusyOrderTime))}
		return marketModel{getPrice: getPrice, vendors: []modeledVendor{stalled, stalled, stalled}}
	}
	calm := newConstantPath(100)
	requireIndistinguishable(t, sampleAt, newModel(calm), newModel(calm.stepTo(85, stalledAt+gapStep)))
}
