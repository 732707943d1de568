package client_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestPairsAreReadableOnAGatewayThatStartedAfterADelisting(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(2))
	network.AddRounds(2)
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	gateway := network.StartNode(t, apitest.NodeOptions{FirstRound: network.Tip.Header.Round})
	list, err := newClient(t, network, options, gateway.URL).GetPairs(newContext(t))
	require.NoError(t, err)
	require.Equal(t, []client.PairListing{
		{Pair: "BTC-USD", Status: "listed"}, {Pair: "T1-USD", Status: "listed"}, {Pair: "T2-USD", Status: "delisted", LastListedRound: 4},
	}, list.Pairs)
}

func TestHistoryOfADelistedPairIsDelisted(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	options, url, round := newOptionsWithCheckpoint(t, network), startNode(t, network).URL, network.Tip.Header.Round
	entries, err := newClient(t, network, options, url).GetPriceHistory(newContext(t), "T4-USD", round, 1)
	require.NoError(t, err)
	require.ErrorIs(t, entries[0].Reason, client.ErrDelisted)
	_, err = newClient(t, network, options, url).GetRecentAverage(newContext(t), "T4-USD", time.Second)
	require.ErrorIs(t, err, client.ErrDelisted)
}

func TestSnapshotKnowsADelistingWithoutARequest(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	host := newMemoryHost(network).overridePath("/v1/pairs", hangRequest)
	snapshot, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), host).GetLatestRound(newContext(t))
	require.NoError(t, err)
	_, err = snapshot.GetPrice("T4-USD")
	require.ErrorIs(t, err, client.ErrDelisted)
}

func TestViewLearnsTheDelistingsBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Minute
	view := newClient(t, network, options, startNode(t, network).URL).OpenView(t.Context())
	defer view.Close()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := view.GetPrice("T4-USD")
		require.ErrorIs(collect, err, client.ErrDelisted)
	}, 30*time.Second, 10*time.Millisecond)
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

func TestFirstSnapshotKnowsTheDelistingsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, ctx := newNetworkWithDelisting(), newContext(t)
	url, options := startNode(t, network).URL, newOptionsWithCheckpoint(t, network)
	options.HedgeDelay = time.Minute
	for name, read := range map[string]func(*client.Client) (*client.Snapshot, error){
		"latest": func(c *client.Client) (*client.Snapshot, error) { return c.GetLatestRound(ctx) },
		"number": func(c *client.Client) (*client.Snapshot, error) { return c.GetRound(ctx, network.Tip.Header.Round) },
		"time":   func(c *client.Client) (*client.Snapshot, error) { return c.GetRoundAtTime(ctx, network.Now()) },
		"stream": func(c *client.Client) (*client.Snapshot, error) {
			subscription := c.Subscribe(ctx, 0)
			defer subscription.Close()
			return subscription.Next(ctx)
		},
	} {
		snapshot, err := read(newClient(t, network, options, url))
		require.NoError(t, err, name)
		_, err = snapshot.GetPrice("T4-USD")
		require.ErrorIs(t, err, client.ErrDelisted, name)
	}
}

func TestDelistingsNeedNoListOfPairs(t *testing.T) {
	t.Parallel()
	runInEachFormat(t, func(network *apitest.Network) {
		network.HandOver(4, chaintest.NewPairs(5))
		network.HandOver(4, chaintest.NewPairs(3))
	}, func(t *testing.T, network *apitest.Network) {
		hung := startDishonestNode(t, network, "/v1/pairs", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
			<-r.Context().Done()
		})
		omitting := startEditingNode(t, network, "/v1/pairs", func(list *schema.PairList) { list.Pairs = nil })
		inventing := startEditingNode(t, network, "/v1/pairs", func(list *schema.PairList) {
			list.Pairs = append(list.Pairs, schema.PairListing{Pair: "NOPE-USD", Status: "delisted", LastListedRound: 4})
		})
		for _, url := range []string{hung, omitting, inventing} {
			options := newOptionsWithCheckpoint(t, network)
			options.RequestTimeout = time.Hour
			oracle := newClient(t, network, options, url)
			_, err := oracle.GetPrice(newContext(t), "T4-USD")
			require.ErrorIs(t, err, client.ErrDelisted)
			list, err := oracle.GetPairs(newContext(t))
			require.NoError(t, err)
			require.Len(t, list.Pairs, 5)
			require.Equal(t, client.PairListing{Pair: "T4-USD", Status: "delisted", LastListedRound: 8}, list.Pairs[4])
		}
	})
}
