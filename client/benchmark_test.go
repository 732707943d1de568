package client_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/chaintest"
)

// BenchmarkVerifyRound decodes and verifies rounds of 120 members and 400 pairs. Consecutive
// iterations use different rounds, so each one pays for a pairing check.
func BenchmarkVerifyRound(b *testing.B) {
	const roundCount = 8
	network := apitest.NewNetwork(120, 400, genesisTime)
	network.AddRounds(roundCount)
	oracle := newClient(b, network, client.Options{}, network.StartNode(b, apitest.NodeOptions{}).URL)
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
