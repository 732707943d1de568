package client_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// BenchmarkVerifyRound decodes and verifies rounds of 120 members and 400 pairs. A new client
// reads each pass over the rounds, so that every iteration pays for a pairing check.
func BenchmarkVerifyRound(b *testing.B) {
	const roundCount = 8
	network := apitest.NewNetwork(120, 400, genesisTime)
	network.AddRounds(roundCount)
	url := startNode(b, network).URL
	var oracle *client.Client
	bodies := map[uint64][]byte{}
	for number, round := range network.Rounds {
		bodies[number], _ = json.Marshal(schema.NewRound(round, network.Genesis.Committee.Pairs))
	}
	for name, verify := range map[string]func(uint64) (*client.Snapshot, error){
		"json": func(number uint64) (*client.Snapshot, error) {
			return oracle.VerifyRoundJSON(b.Context(), bodies[number])
		},
		"binary_with_http": func(number uint64) (*client.Snapshot, error) { return oracle.GetRound(b.Context(), number) },
	} {
		b.Run(name, func(b *testing.B) {
			for number := uint64(1); b.Loop(); number = number%roundCount + 1 {
				if number == 1 {
					oracle = newClient(b, network, client.Options{HTTPClient: http.DefaultClient}, url)
				}
				snapshot, err := verify(number)
				require.NoError(b, err)
				require.True(b, slices.Equal(network.Rounds[number].Results, snapshot.WireRound().Results))
			}
		})
	}
}

// BenchmarkCatchUp subscribes to a node with a validator's limits from round 1, verifying every certificate.
func BenchmarkCatchUp(b *testing.B) {
	const roundCount = 3000
	network := apitest.NewNetwork(4, 400, genesisTime)
	network.AddRounds(roundCount)
	node := network.StartNode(b, apitest.NodeOptions{WithoutTranscripts: true, API: api.Options{Limits: api.NewValidatorLimits()}})
	for b.Loop() {
		subscription := newClient(b, network, client.Options{}, node.URL).Subscribe(b.Context(), 1)
		for count := 0; count < roundCount; {
			batch, err := subscription.NextBatch(b.Context())
			require.NoError(b, err)
			count += len(batch)
			require.EqualValues(b, count, batch[len(batch)-1].Header.Round)
		}
		subscription.Close()
	}
	b.ReportMetric(float64(b.N*roundCount)/b.Elapsed().Seconds(), "rounds/s")
}

// BenchmarkDelivery measures the API's part of the price age: from the end of a store append
// until a subscriber has the verified round.
func BenchmarkDelivery(b *testing.B) {
	network := apitest.NewNetwork(120, 400, genesisTime)
	node := network.StartNode(b, apitest.NodeOptions{})
	subscription := newClient(b, network, client.Options{}, node.URL).Subscribe(b.Context(), 1)
	defer subscription.Close()
	var delays []time.Duration
	for b.Loop() {
		round := network.AddRound(chaintest.Options{})
		require.NoError(b, node.Store.Append(round))
		start := time.Now()
		snapshot, err := subscription.Next(b.Context())
		delays = append(delays, time.Since(start))
		require.NoError(b, err)
		require.Equal(b, round.Header, snapshot.Header)
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(delays[len(delays)-1].Seconds()*1000, "max-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkViewReads reads Zipf-distributed pairs from the local view on the real clock, and checks
// every answer. Run it with -cpu 1 for the rate per core.
func BenchmarkViewReads(b *testing.B) {
	for _, pairCount := range []int{400, 4000} {
		network := apitest.NewNetwork(4, pairCount, time.Now())
		// The round must stay fresh for any -benchtime.
		network.Genesis.MaxClockSkewMs = time.Hour.Milliseconds()
		network.Tip.Header = network.Genesis.Header()
		round, pairs := network.AddRound(chaintest.Options{}), network.Genesis.Committee.Pairs
		oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{startNode(b, network).URL}})
		require.NoError(b, err)
		view := oracle.OpenView(b.Context())
		waitForRound(b, view, 0)
		for spelling, respell := range map[string]func(string) string{"canonical": strings.Clone, "lower_case": strings.ToLower} {
			type query struct {
				pair     string
				expected chain.Decimal
			}
			queries, popularity := make([]query, 1<<16), rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, uint64(pairCount-1))
			for index := range queries {
				pair := popularity.Uint64()
				queries[index] = query{respell(pairs[pair]), round.Results[pair].Price.Value()}
			}
			b.Run(fmt.Sprintf("pairs=%d/%s", pairCount, spelling), func(b *testing.B) {
				b.RunParallel(func(pb *testing.PB) {
					for index := uint16(0); pb.Next(); index++ {
						if price, err := view.GetPrice(queries[index].pair); err != nil || price.Value != queries[index].expected {
							b.Errorf("%s has another price or the error %v, expected %s", queries[index].pair, err, queries[index].expected)
							return
						}
					}
				})
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
			})
		}
		view.Close()
	}
}

// BenchmarkFirstReadOfARound shows the cost of the checkpoint's write, which precedes the first read of each round.
func BenchmarkFirstReadOfARound(b *testing.B) {
	for _, name := range []string{"no file", "checkpoint file"} {
		b.Run(name, func(b *testing.B) {
			network, options := apitest.NewNetwork(120, 400, genesisTime), client.Options{}
			if name != "no file" {
				options.CheckpointFile = filepath.Join(b.TempDir(), "checkpoint.json")
			}
			node := startNode(b, network)
			oracle := newClient(b, network, options, node.URL)
			for b.Loop() {
				b.StopTimer()
				network.AddRounds(1)
				node.Sync(b)
				b.StartTimer()
				_, err := oracle.GetPrice(b.Context(), "BTC-USD")
				require.NoError(b, err)
			}
		})
	}
}
