package liveness

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests of package feed cover the rules that depend on a history.

const testNow = Instant(time.Hour)

var testLimits = PairLimits{MinSources: 2, Tolerance: 40e-4}

// fuseBooks takes one busy book per vendor, as a bid and an ask. Each has too many sizes for frozen replicas.
func fuseBooks(books ...[2]float64) Result {
	fusion := Fusion{Now: testNow}
	for index, sides := range books {
		var source Source
		var q Quote
		for step := range fingerprintCount + 1 {
			at := testNow.Add(time.Duration(step-fingerprintCount) * time.Second)
			source.ObservedAt = at
			book := Book{Bid: sides[0], Ask: sides[1], Sizes: [2]float64{float64(step)}}
			source.RecordObservation(&q, &Observation{Book: book, After: q.ObservedAt, At: at})
		}

		reading := &Reading{}
		reader := source.NewReader(Timing{Now: testNow, Window: time.Minute})
		reader.ReadQuote(reading, &q, &QuoteLimits{}, StateNone)
		fusion.Terms = append(fusion.Terms, Term{Reading: reading, Value: reading.Midpoint, State: reading.State, Vendors: 1 << index})
	}
	return fusion.FuseTerms(testLimits)
}

func TestBooksSetTheBoundsByTheirWidth(t *testing.T) {
	for name, test := range map[string]struct {
		books [][2]float64
		// expected has the lower bound, the estimate and the upper bound.
		expected []float64
	}{
		"one book":                  {[][2]float64{{99.99, 100.01}}, []float64{0, 0, 0}},
		"narrow inside two wide":    {[][2]float64{{99.99, 100.01}, {98.1, 100.01}, {98.1, 100.01}}, []float64{98.1, 100, 100.01}},
		"narrow inside a moderate":  {[][2]float64{{99.99, 100.01}, {99.6, 100.01}, {98.1, 100.01}}, []float64{99.6, 100, 100.01}},
		"moderate with an overlap":  {[][2]float64{{99.6, 100.1}, {99.9, 100.4}}, []float64{99.6, 100, 100.4}},
		"wide with a small overlap": {[][2]float64{{98.5, 100.1}, {99.9, 101.5}}, []float64{98.5, 100, 101.5}},
		"wide with a large overlap": {[][2]float64{{99.2, 100.8}, {99.1, 100.9}}, []float64{99.1, 100, 100.9}},
		"wide without an overlap":   {[][2]float64{{99, 99.9}, {100.1, 101}}, []float64{99, 100, 101}},
		"very wide":                 {[][2]float64{{95, 105}, {94, 104}}, []float64{94, 99.5, 105}},
		"two narrow inside a wide":  {[][2]float64{{99.3, 99.31}, {100.7, 100.71}, {99.1, 100.9}}, []float64{99.3, 100.005, 100.71}},
		"three dispersed":           {[][2]float64{{97, 97}, {98.5, 98.5}, {100, 100}}, []float64{97, 98.5, 100}},
	} {
		result := fuseBooks(test.books...)
		require.InDeltaSlice(t, test.expected, []float64{result.Lower, result.Estimate, result.Upper}, 1e-9, name)
	}
}

// The true price is 100, anywhere in each right book.
func TestBoundsContainTheTruePriceBesideOneArbitraryBook(t *testing.T) {
	const maxRightSpreadBps = 20
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		var books [][2]float64
		for range 1 + random.IntN(4) {
			spread := maxRightSpreadBps * 1e-2 * random.Float64()
			bid := 100 - spread*random.Float64()
			books = append(books, [2]float64{bid, bid + spread})
		}
		wrongBid := 97 + 5*random.Float64()
		books = append(books, [2]float64{wrongBid, wrongBid + 2*math.Pow(random.Float64(), 4)})

		result := fuseBooks(books...)
		require.LessOrEqual(t, result.Lower, 100.0, books)
		require.GreaterOrEqual(t, result.Upper, 100.0, books)
		if len(books) > 2 {
			require.Less(t, result.Upper-result.Lower, 0.5, books)
		}
	}
}

func TestEveryStateSurvivesItsTextForm(t *testing.T) {
	for state := range StateCount {
		text, err := state.MarshalText()
		require.NoError(t, err)
		var decoded State
		require.NoError(t, decoded.UnmarshalText(text))
		require.Equal(t, state, decoded)
	}
	require.ErrorContains(t, new(State).UnmarshalText([]byte("stale")), `quote state is "stale"`)
}
