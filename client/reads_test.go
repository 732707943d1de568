package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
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
		Bounds: client.Bounds{
			Estimate: result.Price.Value(), LowerBound: result.LowerBound().Value(), UpperBound: result.UpperBound().Value(),
			EvidenceAge: client.EvidenceAge{IsKnown: true},
		},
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
	require.Equal(t, &client.NoPriceError{
		Pair: "BTC-USD", Round: 7, TimestampMs: network.Genesis.SampleTimeMs(7), Reason: chain.NoSources, LastPricedRound: 4,
	}, err)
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

func TestBadArgumentsNameTheValue(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(0), newContext(t)
	for _, endpoint := range []string{"127.0.0.1:8080", "ftp://node", "http://", "http://node?a=1"} {
		_, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{endpoint}})
		require.ErrorContains(t, err, strings.TrimSuffix(strings.TrimSuffix(endpoint, "?a=1"), "//"))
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

func TestErrorsHoldNoKeyOfAnEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	stopped := startNode(t, network)
	stopped.Stop()
	var reports []string
	options := client.Options{OnEndpointError: func(endpoint string, err error) { reports = append(reports, endpoint, err.Error()) }}
	oracle := newClient(t, network, options, stopped.URL+"/secret-key", startNode(t, network).URL+"/v2/secret-key/")
	_, err := oracle.GetPrice(newContext(t), "BTC-USD")
	require.ErrorContains(t, err, stopped.URL)
	require.Len(t, reports, 4)
	require.NotContains(t, fmt.Sprint(err, reports), "secret")
}

func TestNewerFormatHasItsOwnError(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	newer := cloneRound(t, network.Rounds[3])
	newer.Header.FormatVersion = chain.FormatVersion + 1
	host := func(request *http.Request) (*http.Response, error) {
		if request.URL.Query().Has("pairs") {
			return newJSONResponse(http.StatusOK,
				schema.RoundList{Rounds: []schema.Round{{CertifiedHeader: chain.NewCertifiedHeader(newer)}}})
		}
		return newStreamResponse(request, func(w io.Writer) { writeRounds(w, newer) })
	}
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		_, err := read(t, newMemoryClient(t, network, client.Options{}, host))
		require.ErrorIs(t, err, client.ErrUnsupportedFormat)
		require.NotErrorIs(t, err, client.ErrUnavailable, "an engine would wait for the end of a halt")
		_, err = read(t, newMemoryClient(t, network, client.Options{}, host, newMemoryHost(network)))
		require.NoError(t, err)
	})
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		_, err := read(t.Context(), newMemoryClient(t, network, client.Options{}, host), newer)
		require.ErrorIs(t, err, client.ErrUnsupportedFormat)
	})
}

func TestPastPriceHasTheTotalWeightOfItsCommittee(t *testing.T) {
	t.Parallel()
	network, absent := newNetwork(0), chain.NewBitmap(4)
	absent.Set(3)
	network.HandOver(4, chaintest.NewPairs(3))
	round := network.AddRound(chaintest.Options{Absent: absent}).Header.Round
	for _, size := range []int{7, 5} {
		next := network.NewCommittee(8*size, size, chaintest.NewPairs(3))
		for network.AddRound(chaintest.Options{Approve: next}); network.Tip.Header.NextCommitteeHash != next.Hash(); {
			network.AddRounds(1)
		}
	}
	network.AddRounds(1)
	keepsWeights := map[string]bool{"current checkpoint": true, "checkpoint of an earlier release": false}
	runEach(t, keepsWeights, func(t *testing.T, hasWeights bool) {
		options := newOptionsWithCheckpoint(t, network)
		data, err := os.ReadFile(options.CheckpointFile)
		require.NoError(t, err)
		require.Contains(t, string(data), `"total_weight"`)
		if !hasWeights {
			data = regexp.MustCompile(`,\s*"total_weight":\s*\d+`).ReplaceAll(data, nil)
			require.NoError(t, os.WriteFile(options.CheckpointFile, data, 0o600))
		}
		oracle := newMemoryClient(t, network, options, newMemoryHost(network))
		price, err := oracle.GetPriceAt(newContext(t), "BTC-USD", round)
		require.NoError(t, err)
		require.EqualValues(t, 3, price.CountedWeight)
		require.EqualValues(t, 4, price.TotalWeight)

		entries, err := oracle.GetPriceHistory(newContext(t), "BTC-USD", 1, 100)
		require.NoError(t, err)
		var totalWeights []uint64
		for _, entry := range entries {
			totalWeights = append(totalWeights, entry.Price.TotalWeight)
		}
		require.Equal(t, []uint64{4, 7, 5}, slices.Compact(totalWeights))
	})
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

func TestTranscriptsFromTheCheckpointOfAnEndpointFollowPrunedOnes(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	oracle := newClient(t, network, client.Options{}, network.StartNode(t, apitest.NodeOptions{FirstRound: 4}).URL)
	var headers []*chain.Header
	for round := range uint64(8) {
		headers = append(headers, &network.Rounds[round+1].Header)
	}
	transcripts, err := oracle.GetTranscripts(newContext(t), headers)
	require.ErrorIs(t, err, client.ErrPruned)
	require.NotContains(t, transcripts[4:], (*chain.Transcript)(nil))
}
