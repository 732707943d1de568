package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestReadsReturnTheCertifiedValues(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(3), newContext(t)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL+"/")
	latest, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	require.Equal(t, network.Rounds[3], latest.WireRound())

	result := network.Rounds[3].Results[1]
	expected := &client.Price{
		Pair:          "T1-USD",
		Round:         3,
		TimestampMs:   network.Genesis.SampleTimeMs(3),
		Value:         result.Price.Value(),
		Low:           result.Low.Value(),
		High:          result.High.Value(),
		CountedWeight: 4,
		TotalWeight:   4,
	}
	for _, getPrice := range []func() (*client.Price, error){
		func() (*client.Price, error) { return latest.GetPrice("t1/usd") },
		func() (*client.Price, error) { return oracle.GetPrice(ctx, "t1/usd") },
		func() (*client.Price, error) { return oracle.GetLastPrice(ctx, "t1/usd") },
		func() (*client.Price, error) { return oracle.GetPriceAt(ctx, "t1/usd", 3) },
	} {
		price, err := getPrice()
		require.NoError(t, err)
		require.Equal(t, expected, price)
	}

	snapshots, err := oracle.GetRounds(ctx, 1, 10)
	require.NoError(t, err)
	require.Len(t, snapshots, 3)
	require.Equal(t, network.Rounds[2], snapshots[1].WireRound())

	data, err := json.Marshal(schema.NewRound(network.Rounds[2], network.Genesis.Committee.Pairs))
	require.NoError(t, err)
	decoded, err := oracle.VerifyRoundJSON(ctx, data)
	require.NoError(t, err)
	require.Equal(t, network.Rounds[2], decoded.WireRound())
}

func TestMissingValuesHaveTypedErrors(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.HandOver(1, []string{"BTC-USD", "NEW-USD"})
	options := newConstantPrices(chain.NoPrice)
	options.Round = 7
	network.AddRound(options)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)

	_, err := oracle.GetPrice(ctx, "BTC-USD")
	require.Equal(t, &client.NoPriceError{Pair: "BTC-USD", Round: 7, TimestampMs: network.Genesis.SampleTimeMs(7)}, err)
	price, err := oracle.GetLastPrice(ctx, "BTC-USD")
	require.NoError(t, err)
	require.EqualValues(t, 4, price.Round)
	_, err = oracle.GetLastPrice(ctx, "NEW-USD")
	require.ErrorIs(t, err, client.ErrNoPrice)

	_, err = oracle.GetRound(ctx, 5)
	require.Equal(t, &client.SkippedError{Round: 5, NextRound: 7}, err)
	_, err = oracle.GetPriceAt(ctx, "BTC-USD", 6)
	require.Equal(t, &client.SkippedError{Round: 6, NextRound: 7}, err)
	_, err = oracle.GetRound(ctx, 8)
	require.ErrorIs(t, err, client.ErrNotPublished)
	_, err = oracle.GetPriceAt(ctx, "BTC-USD", 8)
	require.ErrorIs(t, err, client.ErrNotPublished)

	_, err = oracle.GetPrice(ctx, "T1-USD")
	require.ErrorIs(t, err, client.ErrDelisted)
	_, err = oracle.GetPriceAt(ctx, "T1-USD", 4)
	require.NoError(t, err, "the history of a delisted pair still verifies")
	_, err = oracle.GetPriceAt(ctx, "NEW-USD", 4)
	require.ErrorIs(t, err, client.ErrNotListed)
	require.NotErrorIs(t, err, client.ErrDelisted)
}

func TestStaleValuesArriveOnlyInsideTheError(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	// This endpoint never flags an answer as stale.
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds/latest", network.Rounds[1]))
	kept, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	network.AdvanceClock(18 * time.Second)
	require.ErrorIs(t, kept.CheckAge(), client.ErrStale)

	var stale *client.StaleError
	snapshot, err := oracle.GetLatestRound(ctx)
	require.Nil(t, snapshot)
	require.ErrorAs(t, err, &stale)
	require.Equal(t, []any{network.Rounds[1], 18 * time.Second}, []any{stale.Snapshot.WireRound(), stale.Age})
	getKeptPrice := func(_ context.Context, pair string) (*client.Price, error) { return kept.GetPrice(pair) }
	for _, getPrice := range []func(context.Context, string) (*client.Price, error){oracle.GetPrice, oracle.GetLastPrice, getKeptPrice} {
		price, err := getPrice(ctx, "BTC-USD")
		require.Nil(t, price)
		require.ErrorAs(t, err, &stale)
		require.Equal(t, network.Rounds[1].Results[0].Price.Value(), stale.Price.Value)
	}
	_, err = oracle.GetRate(ctx, "BTC-T1")
	require.ErrorIs(t, err, client.ErrStale)
	_, err = oracle.GetPriceAt(ctx, "BTC-USD", 1)
	require.NoError(t, err)
	_, err = kept.GetHistoricalPrice("BTC-USD")
	require.NoError(t, err)
}

func TestSlowClockCannotAcceptAnOldPrice(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	network.AddRound(chaintest.Options{Round: 3600})
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	network.AdvanceClock(-16 * time.Second)
	_, err := oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err, "one period plus the skew is tolerated")
	network.AdvanceClock(-time.Millisecond)
	for _, getPrice := range []func(context.Context, string) (*client.Price, error){oracle.GetPrice, oracle.GetLastPrice} {
		_, err = getPrice(ctx, "BTC-USD")
		require.ErrorIs(t, err, client.ErrFuture)
		require.ErrorIs(t, err, client.ErrStale)
	}
}

// A released validator set can certify an hour-old sample with a current timestamp.
func TestLateTimestampDoesNotRefreshAnOldRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	round := network.Rounds[2]
	round.Header.TimestampMs += time.Hour.Milliseconds()
	round.Certificate = network.Certify(&round.Header, chain.Finalize, 4)
	network.AdvanceClock(time.Hour)
	_, err := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds", round)).GetPrice(newContext(t), "BTC-USD")
	var stale *client.StaleError
	require.ErrorAs(t, err, &stale)
	require.Equal(t, time.Hour, stale.Age)
	require.Equal(t, network.Genesis.SampleTimeMs(2), stale.Price.TimestampMs)
}

func TestFailoverFindsTheFreshEndpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	stopped, partitioned := startNode(t, network), startNode(t, network)
	stopped.Stop()
	hung := startDishonestNode(t, network, "/", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
	network.AddRound(chaintest.Options{Round: 50})
	restarted := startNode(t, network)
	restarted.Status.Store(&api.Status{State: api.StateSyncing})
	network.AddRounds(1)

	var failed []string
	options := client.Options{
		RequestTimeout:  2 * time.Second,
		HedgeDelay:      time.Hour,
		OnEndpointError: func(endpoint string, _ error) { failed = append(failed, endpoint) },
	}
	oracle := newClient(t, network, options, stopped.URL, hung, partitioned.URL, restarted.URL, startNode(t, network).URL)
	for range 2 {
		price, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 51, price.Round)
		require.Equal(t, []string{stopped.URL, hung, partitioned.URL, restarted.URL}, failed)
	}
}

func TestLatestReadsHedgePastHungEndpoints(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	hang := func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }
	first, second := startDishonestNode(t, network, "/", hang), startDishonestNode(t, network, "/", hang)
	var failed []string
	options := client.Options{
		RequestTimeout: time.Hour,
		HedgeDelay:     10 * time.Millisecond,
		OnEndpointError: func(endpoint string, err error) {
			require.ErrorIs(t, err, client.ErrUnavailable)
			failed = append(failed, endpoint)
		},
	}
	oracle := newClient(t, network, options, first, second, startNode(t, network).URL)
	for range 2 {
		price, err := oracle.GetPrice(ctx, "BTC-USD")
		require.NoError(t, err)
		require.EqualValues(t, 1, price.Round)
		require.Equal(t, []string{first, second}, failed)
	}
}

func TestCallerDeadlineMovesPastAHungEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	ctx, cancel := context.WithCancel(t.Context())
	hung := startDishonestNode(
		t,
		network,
		"/",
		func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { cancel(); <-r.Context().Done() },
	)
	oracle := newClient(t, network, client.Options{RequestTimeout: time.Hour}, hung, startNode(t, network).URL)
	_, err := oracle.GetLatestRound(ctx)
	require.ErrorIs(t, err, context.Canceled)
	_, err = oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
}

func TestLatestValueNeverRegresses(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(1), newContext(t)
	lagging := startNode(t, network)
	network.AddRounds(1)
	current := startNode(t, network)
	oracle := newClient(t, network, client.Options{}, current.URL, lagging.URL)
	_, err := oracle.GetLatestRound(ctx)
	require.NoError(t, err)
	current.Stop()
	_, err = oracle.GetLatestRound(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "behind")
	lagging.Sync(t)
	_, err = oracle.GetPrice(ctx, "BTC-USD")
	require.NoError(t, err)
}

func TestConcurrentReadersFollowHandovers(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	for index := range 20 {
		network.HandOver(4*(index+1), chaintest.NewPairs(2+index%3))
	}
	network.AddRounds(1)
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	var readers sync.WaitGroup
	for number := range network.Tip.Header.Round / 9 {
		readers.Go(func() {
			_, latestErr := oracle.GetPrice(ctx, "BTC-USD")
			_, pastErr := oracle.GetRounds(ctx, 9*number+1, 9)
			assert.NoError(t, errors.Join(latestErr, pastErr))
		})
	}
	readers.Wait()
	require.Len(t, oracle.Checkpoint().Terms, 21)
	require.Equal(t, *network.Tip.Header, oracle.Checkpoint().Header)
}

func TestTranscriptsAreCollectedFromSeveralEndpoints(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(20), newContext(t)
	first, second := network.StartNode(
		t,
		apitest.NodeOptions{WithoutTranscripts: true},
	), network.StartNode(
		t,
		apitest.NodeOptions{WithoutTranscripts: true},
	)
	var headers []*chain.Header
	for number := uint64(1); number <= 19; number++ {
		require.NoError(t, []*apitest.Node{first, second}[number%2].Store.PutTranscript(network.Transcripts[number]))
		headers = append(headers, &network.Rounds[number].Header)
	}
	oracle := newClient(t, network, client.Options{}, first.URL, second.URL)
	transcripts, err := oracle.GetTranscripts(ctx, headers)
	require.NoError(t, err)
	for index, transcript := range transcripts {
		require.Equal(t, network.Transcripts[uint64(index+1)], transcript)
	}
	_, err = oracle.GetTranscript(ctx, &network.Rounds[20].Header)
	require.ErrorIs(t, err, client.ErrPruned)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}

func TestBadArgumentsNameTheValue(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	for _, endpoint := range []string{"127.0.0.1:8080", "ftp://node", "http://", "http://node?a=1"} {
		_, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{endpoint}})
		require.ErrorContains(t, err, endpoint)
	}
	_, err := client.New(client.Options{Genesis: network.Genesis})
	require.ErrorContains(t, err, "Endpoints")
	url := startNode(t, network).URL
	_, err = client.New(client.Options{Endpoints: []string{url}})
	require.ErrorContains(t, err, "Genesis")

	oracle := newClient(t, network, client.Options{}, "http://user:secret@"+url[len("http://"):])
	_, err = oracle.GetPrice(ctx, "../status")
	require.ErrorContains(t, err, `"../status"`)
	_, err = oracle.GetRound(ctx, 0)
	require.ErrorContains(t, err, "round is 0")
	_, err = oracle.GetRounds(ctx, 1, 1001)
	require.ErrorContains(t, err, "limit is 1001")
	_, err = oracle.GetMemberStats(ctx, 5, 2)
	require.ErrorContains(t, err, "from is 5")
	require.NotErrorIs(t, err, client.ErrUnavailable)
	_, err = oracle.GetLatestRound(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotContains(t, err.Error(), "secret")
}
