package client_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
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

func getTime(offsetMs int64) time.Time { return time.UnixMilli(genesisTime.UnixMilli() + offsetMs) }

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

func TestAverageStatesItsGaps(t *testing.T) {
	t.Parallel()
	network, ctx := newHistory(), newContext(t)
	// Pages of two rounds exercise the links between pages.
	paging := startEditingNode(
		t,
		network,
		"/v1/rounds",
		func(list *schema.RoundList) { list.Rounds = list.Rounds[:min(2, len(list.Rounds))] },
	)
	for _, url := range []string{startNode(t, network).URL, paging} {
		oracle := newClient(t, network, client.Options{}, url)
		average, err := oracle.GetAverage(ctx, "BTC-USD", getTime(1500), getTime(3000))
		require.NoError(t, err)
		require.Equal(t, "16.6666666666666667", average.Value.String())

		var incomplete *client.GapError
		average, err = oracle.GetAverage(ctx, "BTC-USD", getTime(0), getTime(51_000))
		require.Nil(t, average)
		require.ErrorAs(t, err, &incomplete)
		startMs := genesisTime.UnixMilli()
		require.Equal(
			t,
			&chain.Average{Pair: "BTC-USD", FromMs: startMs, ToMs: startMs + 51_000, Value: chain.MustParseDecimal("30"), CoveredMs: 4000,
				RoundCount: 4, FirstRound: 1, LastRound: 50, Gaps: []chain.Gap{
					{FromMs: startMs, ToMs: startMs + 1000, Reason: chain.GapBeforeFirstRound},
					{FromMs: startMs + 3000, ToMs: startMs + 4000, Reason: chain.GapNoPrice},
					{FromMs: startMs + 5000, ToMs: startMs + 50_000, Reason: chain.GapSkipped},
				}},
			incomplete.Average,
		)

		_, err = oracle.GetAverage(ctx, "BTC-USD", getTime(50_000), getTime(51_001))
		require.ErrorIs(t, err, client.ErrNotPublished)
		_, err = oracle.GetAverage(ctx, "NOPE-USD", getTime(1000), getTime(2000))
		require.ErrorIs(t, err, client.ErrNotListed)
		_, err = oracle.GetAverage(ctx, "BTC-USD", getTime(2000), getTime(1000))
		require.ErrorContains(t, err, "the window is -1s")
	}
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	average, err := oracle.GetRecentAverage(ctx, "BTC-USD", time.Second)
	require.NoError(t, err)
	require.Equal(t, "50", average.Value.String())
	network.AdvanceClock(time.Minute)
	_, err = oracle.GetRecentAverage(ctx, "BTC-USD", time.Second)
	require.ErrorIs(t, err, client.ErrStale)
}

func TestEndpointCannotShiftTheWindowOfAnAverage(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	expectedErrors := map[string]error{
		"from=3": client.ErrPruned, "from=1": client.ErrUnverifiable, "from=2&limit=1": client.ErrUnverifiable,
	}
	for target, expected := range expectedErrors {
		oracle := newClient(t, network, client.Options{}, startRewritingNode(t, network, "/v1/rounds", "/v1/rounds?pairs=BTC-USD&"+target))
		_, err := oracle.GetAverage(newContext(t), "BTC-USD", getTime(2000), getTime(5000))
		require.ErrorIs(t, err, expected, target)
	}
}

func TestLastPriceNeverRegresses(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(5), newContext(t)
	network.AddRound(newConstantPrices(chain.NoPrice))
	var isReplaying atomic.Bool
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isReplaying.Load() && strings.HasPrefix(r.URL.Path, "/v1/prices/") {
				r = httptest.NewRequest(http.MethodGet, "/v1/prices/BTC-USD?round=3", nil)
			}
			honest.ServeHTTP(w, r)
		})
	}})
	isReplaying.Store(true)
	oracle := newClient(t, network, client.Options{}, node.URL)
	price, err := oracle.GetLastPrice(ctx, "BTC-USD")
	require.NoError(t, err)
	require.EqualValues(t, 5, price.Round, "a fresh result is proven")

	options := newConstantPrices(chain.NoPrice)
	options.Round = 100
	network.AddRound(options)
	node.Sync(t)
	var stale *client.StaleError
	_, err = oracle.GetLastPrice(ctx, "BTC-USD")
	require.ErrorAs(t, err, &stale)
	require.Equal(t, price, stale.Price)
}

func TestPairsShowPendingAndPastChanges(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	network.HandOver(0, []string{"BTC-USD", "OLD-USD"})
	network.HandOver(0, []string{"BTC-USD", "T1-USD"})
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	network.AddRound(chaintest.Options{Round: 101, Approve: network.NewCommittee(0, 4, []string{"BTC-USD", "NEW-USD"})})
	url := startNode(t, network).URL
	list, err := newClient(t, network, options, url).GetPairs(ctx)
	require.NoError(t, err)
	require.Equal(t, &client.PairList{Round: 101, Pairs: []client.PairListing{
		{Pair: "BTC-USD", Status: "listed"},
		{Pair: "NEW-USD", Status: "pending_listing", EffectiveRound: 105},
		{Pair: "OLD-USD", Status: "delisted", LastListedRound: 8},
		{Pair: "T1-USD", Status: "pending_delisting", EffectiveRound: 105},
		{Pair: "T2-USD", Status: "delisted", LastListedRound: 4},
	}}, list)

	handingOver := startRoundsNode(t, network, "/v1/rounds/latest", network.Rounds[4])
	list, err = newClient(t, network, client.Options{}, handingOver).GetPairs(ctx)
	require.NoError(t, err)
	require.Contains(t, list.Pairs, client.PairListing{Pair: "OLD-USD", Status: "pending_listing", EffectiveRound: 5})

	// This client never loads the committee that listed the pair by itself.
	resumed := newClient(t, network, options, url)
	_, err = resumed.GetPrice(ctx, "OLD-USD")
	require.ErrorIs(t, err, client.ErrDelisted)
	var stale *client.StaleError
	_, err = resumed.GetLastPrice(ctx, "OLD-USD")
	require.ErrorAs(t, err, &stale)
	require.Equal(t, network.Rounds[8].Results[1].Price.Value(), stale.Price.Value)

	inventing := startEditingNode(t, network, "/v1/pairs", func(list *schema.PairList) {
		list.Pairs = append(list.Pairs, schema.PairListing{Pair: "NOPE-USD", Status: "delisted", LastListedRound: 4})
	})
	requireRejected(t, network, inventing, "was not delisted", func(oracle *client.Client) error {
		_, err := oracle.GetPairs(ctx)
		return err
	})
}

func TestStaleRoundWithoutAPriceIsStale(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	unpriced := newConstantPrices(chain.NoPrice)
	network.AddRound(unpriced)
	unpriced.Round = 100
	network.AddRound(unpriced)
	network.AdvanceClock(time.Minute)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)

	_, atTimeErr := oracle.GetPriceAtTime(ctx, "BTC-USD", getTime(50_000))
	_, priceErr := oracle.GetPrice(ctx, "BTC-USD")
	_, unlistedErr := oracle.GetPrice(ctx, "NOPE-USD")
	_, rateErr := oracle.GetRate(ctx, "BTC-T1")
	for _, err := range []error{atTimeErr, priceErr, unlistedErr, rateErr} {
		var stale *client.StaleError
		require.ErrorAs(t, err, &stale)
		require.Nil(t, stale.Price)
		require.NotErrorIs(t, err, client.ErrNoPrice)
	}
}

func TestPairBetweenTwoListingsIsDelisted(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	withPair := []string{"BTC-USD", "OLD-USD"}
	network.HandOver(0, withPair)
	network.HandOver(0, []string{"BTC-USD"})
	unlistedRound := network.HandOver(0, withPair).Header.Round
	network.AddRounds(1)
	options := newOptionsWithCheckpoint(t, network)
	url := startNode(t, network).URL

	_, err := newClient(t, network, options, url).GetPriceAt(ctx, "OLD-USD", unlistedRound)
	require.ErrorIs(t, err, client.ErrDelisted)
	_, err = newClient(t, network, options, url).GetPriceAt(ctx, "OLD-USD", 1)
	require.ErrorIs(t, err, client.ErrNotListed)
	require.NotErrorIs(t, err, client.ErrDelisted)

	endMs := int64(unlistedRound) * network.Genesis.PeriodMs
	_, err = newClient(t, network, options, url).GetAverage(ctx, "OLD-USD", getTime(endMs-2000), getTime(endMs))
	var incomplete *client.GapError
	require.ErrorAs(t, err, &incomplete)
	require.Equal(t, chain.GapNotListed, incomplete.Average.Gaps[0].Reason)
}
