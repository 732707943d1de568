package api_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var (
	historyRounds = flag.Int("history-rounds", 20_000, "number of rounds in BenchmarkHistory; one year is 1050000 (9 GB)")
	historyPairs  = flag.Int("history-pairs", 400, "number of pairs in BenchmarkHistory")
)

const benchmarkPeriodMs = 30_000

var limitsByRole = map[string]api.Limits{"gateway": api.NewGatewayLimits(), "validator": api.NewValidatorLimits()}

func newProductionNetwork(pairCount int) *apitest.Network {
	network := apitest.NewNetwork(120, pairCount, time.UnixMilli(1_800_000_000_000))
	network.Genesis.PeriodMs = benchmarkPeriodMs
	network.Tip.Header = network.Genesis.Header()
	return network
}

// measureRequests times the server: each body is received whole, and only then checked.
func measureRequests(b *testing.B, prepare func() (url string, check func([]byte))) {
	var durations []time.Duration
	for b.Loop() {
		url, check := prepare()
		start := time.Now()
		received, err := http.Get(url)
		require.NoError(b, err)
		body, err := io.ReadAll(received.Body)
		durations = append(durations, time.Since(start))
		require.NoError(b, err)
		require.NoError(b, received.Body.Close())
		require.Equal(b, http.StatusOK, received.StatusCode, "%.300s", body)
		check(body)
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
}

func evictFromPageCache(b *testing.B, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, file.Sync())
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// appendLinkedRounds stores rounds with valid links and Merkle roots, and copied certificates.
// Round r has the results of templates[r % len(templates)].
func appendLinkedRounds(b *testing.B, node *apitest.Node, genesis *chain.Genesis, templates []*chain.Round) {
	parent, random := genesis.Header(), rand.New(rand.NewPCG(1, 2))
	for remaining := *historyRounds; remaining > 0; remaining -= 1000 {
		batch := make([]*chain.Round, min(remaining, 1000))
		for index := range batch {
			number := parent.Round + 1
			if random.IntN(15_000) == 0 {
				number += random.Uint64N(2 << random.IntN(12))
			}
			round := *templates[number%uint64(len(templates))]
			header := &round.Header
			header.Height, header.Round, header.TimestampMs = parent.Height+2, number, genesis.SampleTimeMs(number)+random.Int64N(50)
			header.PreviousRound, header.PreviousHash = parent.Round, parent.Hash()
			batch[index], parent = &round, header
		}
		require.NoError(b, node.Store.Append(batch...))
	}
	require.NoError(b, node.Store.IndexProofs(b.Context()))
}

// BenchmarkHistory reads random parts of a long history, which is evicted from the page cache before every request.
func BenchmarkHistory(b *testing.B) {
	for role, limits := range limitsByRole {
		b.Run(role, func(b *testing.B) {
			network, random := newProductionNetwork(*historyPairs), rand.New(rand.NewPCG(3, 4))
			genesis := network.Genesis
			node, templates := network.StartNode(b, apitest.NodeOptions{API: api.Options{Limits: limits}}),
				network.ExtendWithoutTranscripts(7)
			appendLinkedRounds(b, node, genesis, templates)
			checkResult := func(header *chain.CertifiedHeader, result *schema.PairResult) {
				expected := templates[header.Round%uint64(len(templates))].Results[genesis.Committee.FindPair(result.Pair)]
				require.Equal(b, expected.Price, result.Price)
				require.NoError(b, header.VerifyResult(genesis.Committee, result.Pair, expected, result.MerklePath))
			}
			measure := func(name string, prepare func(pair string, timeMs int64) (path string, check func([]byte))) {
				b.Run(name, func(b *testing.B) {
					measureRequests(b, func() (string, func([]byte)) {
						evictFromPageCache(b, filepath.Join(node.Store.Directory(), "rounds", "*"))
						evictFromPageCache(b, filepath.Join(node.Store.Directory(), "*.index"))
						timeMs := genesis.SampleTimeMs(2) + random.Int64N(int64(*historyRounds-1002)*benchmarkPeriodMs)
						path, check := prepare(genesis.Committee.Pairs[random.IntN(*historyPairs)], timeMs)
						return node.URL + path, check
					})
				})
			}
			measure("price-at-time", func(pair string, timeMs int64) (string, func([]byte)) {
				return fmt.Sprintf("/v1/prices/%s?time_ms=%d", pair, timeMs), func(body []byte) {
					var price schema.Price
					require.NoError(b, json.Unmarshal(body, &price))
					require.NoError(b, price.Next.CheckParent(&price.Header))
					require.True(b, price.TimestampMs <= timeMs && timeMs < price.Next.TimestampMs)
					checkResult(&price.CertifiedHeader, &price.PairResult)
				}
			})
			checkRange := func(body []byte) []schema.Round {
				var list schema.RoundList
				require.NoError(b, json.Unmarshal(body, &list))
				for index := range list.Rounds {
					checkResult(&list.Rounds[index].CertifiedHeader, &list.Rounds[index].Prices[0])
					require.True(b, index == 0 || list.Rounds[index].CheckParent(&list.Rounds[index-1].Header) == nil)
				}
				return list.Rounds
			}
			measure("one-pair-1000-rounds", func(pair string, timeMs int64) (string, func([]byte)) {
				return fmt.Sprintf("/v1/rounds?pairs=%s&from_ms=%d&limit=1000", pair, timeMs), func(body []byte) {
					require.Len(b, checkRange(body), 1000)
				}
			})
			hourMs := time.Hour.Milliseconds()
			measure("one-hour-proof", func(pair string, timeMs int64) (string, func([]byte)) {
				return fmt.Sprintf("/v1/rounds?pairs=%s&from_ms=%d&to_ms=%d", pair, timeMs, timeMs+hourMs), func(body []byte) {
					rounds := checkRange(body)
					require.True(b, rounds[0].TimestampMs <= timeMs && rounds[len(rounds)-1].TimestampMs > timeMs+hourMs)
				}
			})
			measure("one-hour-average", func(pair string, timeMs int64) (string, func([]byte)) {
				return fmt.Sprintf("/v1/averages/%s?from_ms=%d&to_ms=%d", pair, timeMs, timeMs+hourMs), func(body []byte) {
					expected := chain.NewAverager(genesis, pair, timeMs, timeMs+hourMs)
					round, err := node.Store.RoundAtTime(timeMs)
					for ; !expected.IsComplete(); round, err = node.Store.RoundAtHeight(round.Header.Height + 2) {
						require.NoError(b, err)
						expected.AddRound(&round.Header, round.Results[genesis.Committee.FindPair(pair)].Price, true)
					}
					encoded, err := json.Marshal(expected.ComputeAverage())
					require.NoError(b, err)
					require.JSONEq(b, string(encoded), string(body))
				}
			})
		})
	}
}

// BenchmarkMemberStats covers 1,000 rounds of 48,000 prices, just after a start and once the node has precomputed them.
func BenchmarkMemberStats(b *testing.B) {
	const roundCount = 1000
	network, random := newProductionNetwork(400), rand.New(rand.NewPCG(5, 6))
	for range roundCount {
		network.AddRound(chaintest.Options{Price: func(_, pair int) chain.Price {
			return chain.Price(1_700_000_000 + 1_000_003*pair + random.IntN(2000))
		}})
	}
	check := func(body []byte) {
		var report schema.StatsReport
		require.NoError(b, json.Unmarshal(body, &report))
		require.Equal(b, 400*roundCount, report.Members[119].ReportedPrices)
	}
	for role, limits := range limitsByRole {
		var url string
		b.Run(role+"/after-start", func(run *testing.B) {
			measureRequests(run, func() (string, func([]byte)) {
				url = network.StartNode(b, apitest.NodeOptions{API: api.Options{Limits: limits}}).URL + "/v1/members/stats?from=1"
				return url, check
			})
		})
		b.Run(role+"/precomputed", func(run *testing.B) {
			url = network.StartNode(b, apitest.NodeOptions{API: api.Options{Limits: limits}}).URL + "/v1/members/stats?from=1"
			time.Sleep(time.Minute + 40*time.Second)
			measureRequests(run, func() (string, func([]byte)) { return url, check })
		})
	}
}
