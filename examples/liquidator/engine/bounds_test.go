package engine

import (
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The collateral rises tenfold with wide bounds while the engine skips rounds, and then loses its bounds.
func TestLastUpperBoundIncludesSkippedRounds(t *testing.T) {
	network := apitest.NewNetwork(4, 1, time.Now())
	addRound := func(price chain.Price) Round {
		round := network.AddRound(chaintest.Options{
			Price:  func(int, int) chain.Price { return price },
			Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 200, Upper: 200} },
		})
		return NewRound(round.Header.Round, []string{"BTC-USD"}, round.Results)
	}
	low, err := chain.ParsePrice("100")
	require.NoError(t, err)
	high, err := chain.ParsePrice("1000")
	require.NoError(t, err)
	// Each read of history outlasts the engine's wait.
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("from") {
				time.Sleep(maxCatchUpWait + 100*time.Millisecond)
			}
			next.ServeHTTP(w, r)
		})
	}})
	oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{node.URL}, Now: network.Now})
	require.NoError(t, err)
	defer oracle.Close()

	tracker := newBoundTracker(oracle)
	book := newBook([]string{"BTC-USD"}, []float64{100}, []account{
		{collateralPairs: [2]uint16{0, 1}, collateralQuantities: [2]float64{1}, debtPair: 1, debtQuantity: 900},
		{collateralPairs: [2]uint16{0, 1}, collateralQuantities: [2]float64{1}, debtPair: 1, debtQuantity: 9000},
	})
	tracker.updateBounds(t.Context(), addRound(low), 0)
	expectedUpper := addRound(high).Quotes[0].Upper
	round := addRound(chain.NoPrice)

	// The node lacks the skipped round.
	round.LastUpperBounds = tracker.updateBounds(t.Context(), round, round.Number-1)
	require.Equal(t, math.Inf(1), round.LastUpperBounds["BTC-USD"])
	result, err := book.Remargin(round)
	require.NoError(t, err)
	require.Empty(t, result.Liquidated)

	for deadline := time.Now().Add(time.Minute); math.IsInf(round.LastUpperBounds["BTC-USD"], 1); {
		require.True(t, time.Now().Before(deadline), "the skipped rounds remain unread")
		round = addRound(chain.NoPrice)
		node.Sync(t)
		round.LastUpperBounds = tracker.updateBounds(t.Context(), round, round.Number-1)
	}
	require.InDelta(t, expectedUpper, round.LastUpperBounds["BTC-USD"], 1e-9)
	result, err = book.Remargin(round)
	require.NoError(t, err)
	require.Equal(t, []int{1}, result.Liquidated)
}

type hungTransport struct{}

func (hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestWaitForSkippedRoundsCausesNoFurtherWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.NewNetwork(4, 1, time.Now())
		oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{"http://127.0.0.1"},
			HTTPClient: &http.Client{Transport: hungTransport{}}})
		require.NoError(t, err)
		defer oracle.Close()
		tracker := newBoundTracker(oracle)
		tracker.updateBounds(t.Context(), Round{Number: 1, Pairs: []string{"BTC-USD"}, Quotes: []Quote{{Upper: 100}}}, 0)
		var waits []time.Duration
		// The wait in round 3 makes the engine skip round 4.
		for _, number := range []uint64{3, 5, 6} {
			startedAt := time.Now()
			tracker.updateBounds(t.Context(), Round{Number: number}, number-1)
			waits = append(waits, time.Since(startedAt))
		}
		require.Equal(t, []time.Duration{maxCatchUpWait, 0, 0}, waits)
	})
}
