package bench

import (
	"bytes"
	"io"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	periodMs       = 30_000
	roundsPerHour  = 120
	roundsPerYear  = 365 * 24 * roundsPerHour
	queryCount     = 30
	appendedRounds = 1024
	// resultSetCount distinct sets of results repeat, which spares a Merkle tree for each round.
	resultSetCount = 997
)

// yearFixture is a node with a gateway's limits and a year of 30 s rounds, 8.8 GB. Only the rounds
// whose certificates the queries need have a valid one, because signing all would take hours.
type yearFixture struct {
	network *apitest.Network
	node    *apitest.Node
	results [resultSetCount][]chain.Result
	// starts holds the first round of each query of each kind, so that no query meets a cache that another has filled.
	starts [3][queryCount]uint64
}

func newYearFixture(b *testing.B) *yearFixture {
	f := &yearFixture{network: apitest.NewNetwork(memberCount, pairCount, time.Now().Add(-roundsPerYear*periodMs*time.Millisecond))}
	genesis, random := f.network.Genesis, rand.New(rand.NewPCG(rand.Uint64(), 0))
	genesis.PeriodMs = periodMs
	f.network.Tip.Header = genesis.Header()
	f.node = f.network.StartNode(b, apitest.NodeOptions{})
	template, _ := f.network.Extend(chaintest.Options{})
	var roots [resultSetCount]chain.Hash
	for index := range f.results {
		f.results[index] = slices.Clone(template.Results)
		for pair := range f.results[index] {
			result, shift := &f.results[index][pair], chain.Price(random.IntN(100_000))
			result.Price, result.Low, result.High = result.Price+shift, result.Low+shift, result.High+shift
			result.Estimate = result.Price
		}
		roots[index] = chain.NewResultTree(chain.FormatVersion, genesis.Committee, f.results[index]).Root()
	}
	isCertified := map[uint64]bool{roundsPerYear: true}
	for index := range queryCount {
		for kind, offsets := range [][]uint64{{client.MaxRangeRounds - 1}, {roundsPerHour}, {0, 1}} {
			f.starts[kind][index] = 2 + random.Uint64N(roundsPerYear-client.MaxRangeRounds-1)
			for _, offset := range offsets {
				isCertified[f.starts[kind][index]+offset] = true
			}
		}
	}
	rounds := []*chain.Round{template}
	for number, round := uint64(2), template; number <= roundsPerYear; number++ {
		round = linkRound(genesis, round, f.results[number%resultSetCount], roots[number%resultSetCount])
		if isCertified[number] {
			round.Certificate = f.network.Certify(&round.Header, chain.Finalize, 2*memberCount/3+1)
		}
		if rounds = append(rounds, round); len(rounds) == appendedRounds || number == roundsPerYear {
			require.NoError(b, f.node.Store.Append(rounds...))
			rounds = nil
		}
	}
	// A running gateway indexes its new rounds every minute.
	require.NoError(b, f.node.Store.IndexProofs(b.Context()))
	f.network.AdvanceClock(roundsPerYear * periodMs * time.Millisecond)
	return f
}

func (f *yearFixture) getPrice(pair, round uint64) chain.Decimal {
	return f.results[round%resultSetCount][pair].Price.Value()
}

// timingTransport adds up the time until the last byte of each response, which excludes decoding and verification.
type timingTransport struct{ total atomic.Int64 }

func (t *timingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	start := time.Now()
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	t.total.Add(int64(time.Since(start)))
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

// BenchmarkHistoryQueries runs each query once, at a random round and with a Zipf-distributed pair.
// The server's part includes the transfer over loopback, and the rest is the SDK's verification.
func BenchmarkHistoryQueries(b *testing.B) {
	f, transport, ctx := newYearFixture(b), new(timingTransport), b.Context()
	genesis := f.network.Genesis
	oracle, err := client.New(client.Options{
		Genesis: genesis, Endpoints: []string{f.node.URL}, Now: f.network.Now, TrustExpiredCheckpoint: true,
		HTTPClient: &http.Client{Transport: transport},
	})
	require.NoError(b, err)
	_, err = oracle.GetLatestRound(ctx)
	require.NoError(b, err)
	getTime := func(round uint64) time.Time { return time.UnixMilli(genesis.SampleTimeMs(round)) }
	for kind, query := range []struct {
		name string
		// run returns the check of its answer.
		run func(pair, start uint64) (check func(*testing.B))
	}{
		{"1000_rounds", func(pair, start uint64) func(*testing.B) {
			entries, err := oracle.GetPriceHistory(ctx, genesis.Committee.Pairs[pair], start, client.MaxRangeRounds)
			return func(b *testing.B) {
				require.NoError(b, err)
				require.Len(b, entries, client.MaxRangeRounds)
				for index, entry := range entries {
					require.Equal(b, f.getPrice(pair, start+uint64(index)), entry.Price.Value)
				}
			}
		}},
		{"hour_average", func(pair, start uint64) func(*testing.B) {
			average, err := oracle.GetAverage(ctx, genesis.Committee.Pairs[pair], getTime(start), getTime(start+roundsPerHour))
			return func(b *testing.B) {
				require.NoError(b, err)
				sum := new(big.Rat)
				for index := range uint64(roundsPerHour) {
					sum.Add(sum, f.getPrice(pair, start+index).Rat())
				}
				require.Equal(b, sum.Quo(sum, big.NewRat(roundsPerHour, 1)).FloatString(9), average.Value.Rat().FloatString(9))
			}
		}},
		{"price_at_time", func(pair, start uint64) func(*testing.B) {
			price, err := oracle.GetPriceAtTime(ctx, genesis.Committee.Pairs[pair], getTime(start).Add(rand.N(genesis.Period())))
			return func(b *testing.B) {
				require.NoError(b, err)
				require.Equal(b, []any{start, f.getPrice(pair, start)}, []any{price.Round, price.Value})
			}
		}},
	} {
		b.Run(query.name, func(b *testing.B) {
			var serverTimes, verifyTimes []time.Duration
			popularity := newPairPopularity(rand.Int())
			for _, round := range f.starts[kind] {
				start := time.Now()
				transport.total.Store(0)
				check := query.run(popularity.Uint64(), round)
				serverTime := time.Duration(transport.total.Load())
				serverTimes, verifyTimes = append(serverTimes, serverTime), append(verifyTimes, time.Since(start)-serverTime)
				check(b)
			}
			reportLatencies(b, "server-", serverTimes)
			reportLatencies(b, "verify-", verifyTimes)
			b.ReportMetric(0, "ns/op")
		})
	}
}
