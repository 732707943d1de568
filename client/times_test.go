package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

// newHistory returns a network in which every pair has these results: 10, 20, no_price and 40 in
// rounds 1 to 4, and after a halt 50 and 60 in rounds 50 and 51.
func newHistory() *apitest.Network {
	network := newNetwork(0)
	for index, value := range []float64{10, 20, 0, 40, 50, 60} {
		price, _ := chain.PriceFromFloat(value)
		options := newConstantPrices(price)
		options.Round = []uint64{1, 2, 3, 4, 50, 51}[index]
		network.AddRound(options)
	}
	return network
}

func TestPriceAtTimeIsThatOfTheNewestRound(t *testing.T) {
	t.Parallel()
	network, ctx := newHistory(), newContext(t)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	for offsetMs, expected := range map[int64]any{
		-2e12: client.ErrBeforeFirstRound, 999: client.ErrBeforeFirstRound, 1000: "10", 1999: "10", 2000: "20", 3500: client.ErrNoPrice,
		21_000: "40", 21_001: client.ErrStale, 50_000: "50", 51_000: "60", 51_001: client.ErrNotPublished,
	} {
		price, err := oracle.GetPriceAtTime(ctx, "btc/usd", getTime(offsetMs))
		if cause, isError := expected.(error); isError {
			require.ErrorIs(t, err, cause, "at %d", offsetMs)
		} else {
			require.NoError(t, err, "at %d", offsetMs)
			require.Equal(t, expected, price.Value.String())
		}
	}
	var stale *client.StaleError
	_, err := oracle.GetRoundAtTime(ctx, getTime(30_000))
	require.ErrorAs(t, err, &stale)
	require.Equal(t, []any{network.Rounds[4].Header, 26 * time.Second}, []any{stale.Snapshot.Header, stale.Age})
}

func TestEndpointCannotChooseTheRoundAtATime(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(5), newContext(t)
	honest, rounds := startNode(t, network).URL, network.Rounds
	answers := [][]*chain.Round{{rounds[2]}, {rounds[2], rounds[3]}, {rounds[2], rounds[4]}, {rounds[3]}, {rounds[4], rounds[5]}}
	for _, answer := range answers {
		dishonest := startRoundsNode(t, network, "/v1/rounds", answer...)
		_, err := newClient(t, network, client.Options{}, dishonest).GetRoundAtTime(ctx, getTime(3500))
		require.Error(t, err)
		require.NotErrorIs(t, err, client.ErrBeforeFirstRound)
		snapshot, err := newClient(t, network, client.Options{}, dishonest, honest).GetRoundAtTime(ctx, getTime(3500))
		require.NoError(t, err)
		require.EqualValues(t, 3, snapshot.Header.Round)
	}
}
