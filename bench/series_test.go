package bench

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/testbuild"
)

var (
	recording       = flag.String("recording", "", "output directory of journal/scripts/record-book-market_test.go.txt")
	seriesRounds    = flag.Uint64("series-rounds", 90_000, "number of rounds in BenchmarkSeries")
	seriesPairs     = flag.Int("series-pairs", 4000, "number of pairs in BenchmarkSeries")
	seriesPeriod    = flag.Duration("series-period", time.Second, "period of BenchmarkSeries")
	seriesDirectory = flag.String("series-directory", "", "keeps the store of BenchmarkSeries for later runs with the same flags")
)

// linkRound returns the successor of parent with results and their root. It has the certificate of parent.
func linkRound(genesis *chain.Genesis, parent *chain.Round, results []chain.Result, root chain.Hash) *chain.Round {
	round := &chain.Round{Header: parent.Header, Certificate: parent.Certificate, Results: results}
	header, previous := &round.Header, &parent.Header
	header.Height, header.Round, header.TimestampMs = previous.Height+2, previous.Round+1, genesis.SampleTimeMs(previous.Round+1)
	header.PreviousRound, header.PreviousHash, header.PreviousTimestampMs = previous.Round, previous.Hash(), previous.TimestampMs
	round.Frontier = parent.Frontier.Append(previous.HistorySize(), header.ParentLeaf())
	header.HistoryRoot, header.ResultsRoot = round.Frontier.Root(), root
	return round
}

type persistentTest struct{ *testing.B }

func (t persistentTest) TempDir() string {
	if *seriesDirectory == "" {
		return t.B.TempDir()
	}
	return *seriesDirectory
}

// seriesFixture is a node with a gateway's limits and a compacted store, whose results repeat a recording.
// Only the newest round has a valid certificate, and history proofs cover the others.
type seriesFixture struct {
	genesis                                  *chain.Genesis
	url, genesisFile, checkpointFile, binary string
	oracle                                   *client.Client
}

func newSeriesFixture(b *testing.B) *seriesFixture {
	paths, _ := filepath.Glob(filepath.Join(*recording, "*.round"))
	if len(paths) == 0 {
		b.Skip("needs -recording")
	}
	network := apitest.NewNetwork(memberCount, *seriesPairs, time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC))
	genesis := network.Genesis
	genesis.PeriodMs, genesis.MaxClockSkewMs = seriesPeriod.Milliseconds(), 0
	network.Tip.Header = genesis.Header()
	network.AdvanceClock(time.Duration(*seriesRounds) * *seriesPeriod)
	node := network.StartNode(persistentTest{b}, apitest.NodeOptions{})
	results, roots := make([][]chain.Result, len(paths)), make([]chain.Hash, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		recorded, err := chain.DecodeRound(data)
		require.NoError(b, err)
		results[index] = recorded.Results[:*seriesPairs]
		roots[index] = chain.NewResultTree(chain.FormatVersion, genesis.Committee, results[index]).Root()
	}
	round := node.Store.Latest()
	if round == nil {
		round, _ = network.Extend(chaintest.Options{})
		require.NoError(b, node.Store.Append(round))
	}
	for round.Header.Round < *seriesRounds {
		batch := make([]*chain.Round, min(appendedRounds, *seriesRounds-round.Header.Round))
		for position := range batch {
			index := round.Header.Round % uint64(len(paths))
			round = linkRound(genesis, round, results[index], roots[index])
			batch[position] = round
		}
		round.Certificate = network.Certify(&round.Header, chain.Finalize, 2*memberCount/3+1)
		require.NoError(b, node.Store.Append(batch...))
		require.NoError(b, node.Store.Compact(b.Context()))
	}
	require.NoError(b, node.Store.IndexProofs(b.Context()))

	directory := b.TempDir()
	require.NoError(b, testbuild.BuildPrograms(directory, "cmd/oracle"))
	f := &seriesFixture{genesis: genesis, url: node.URL, genesisFile: network.WriteGenesis(b),
		checkpointFile: filepath.Join(directory, "checkpoint.json"), binary: filepath.Join(directory, "oracle")}
	var err error
	f.oracle, err = client.New(client.Options{Genesis: genesis, Endpoints: []string{node.URL}, Now: network.Now,
		TrustExpiredCheckpoint: true})
	require.NoError(b, err)
	_, err = f.oracle.GetLatestRound(b.Context())
	require.NoError(b, err)
	require.NoError(b, jsonfile.Create(f.checkpointFile, f.oracle.Checkpoint(), 0o600))
	b.Cleanup(func() { require.NoError(b, f.oracle.Close()) })
	return f
}

func (f *seriesFixture) listReaderFlags() []string {
	return []string{"--url", f.url, "--genesis", f.genesisFile, "--checkpoint", f.checkpointFile, "--trust-expired-checkpoint"}
}

func (f *seriesFixture) runProgram(b *testing.B, name string, arguments ...string) []byte {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(b, err)
	return output
}

// seriesQuery selects results if interval is 0, and else candles.
type seriesQuery struct {
	pair       string
	from, to   time.Time
	interval   time.Duration
	isVerified bool
}

// readOverHTTP, and the other readers, return the number of rows and any time that replaces the wall time.
func (f *seriesFixture) readOverHTTP(b *testing.B, query seriesQuery) (rowCount int, _ time.Duration) {
	route, rowKey := "series/"+query.pair+"?", `{"round"`
	if query.interval > 0 {
		route, rowKey = fmt.Sprintf("candles/%s?interval_ms=%d&", query.pair, query.interval.Milliseconds()), `{"start_ms"`
	}
	for fromMs := fmt.Sprint(query.from.UnixMilli()); fromMs != ""; {
		response, err := http.Get(fmt.Sprintf("%s/v1/%sfrom_ms=%s&to_ms=%d", f.url, route, fromMs, query.to.UnixMilli()))
		require.NoError(b, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		_, suffix, _ := strings.Cut(string(body[max(len(body)-40, 0):]), `"next_from_ms":`)
		rowCount, fromMs = rowCount+bytes.Count(body, []byte(rowKey)), strings.TrimSuffix(suffix, "}")
	}
	return rowCount, 0
}

func countRows[T any](b *testing.B, rows iter.Seq2[T, error]) (rowCount int) {
	for _, err := range rows {
		require.NoError(b, err)
		rowCount++
	}
	return rowCount
}

func (f *seriesFixture) readInGo(b *testing.B, query seriesQuery) (int, time.Duration) {
	readHistory, readCandles := f.oracle.ReadUnverifiedPriceHistory, f.oracle.ReadUnverifiedCandles
	if query.isVerified {
		readHistory, readCandles = f.oracle.ReadPriceHistory, f.oracle.ReadCandles
	}
	if query.interval == 0 {
		return countRows(b, readHistory(b.Context(), query.pair, query.from, query.to)), 0
	}
	return countRows(b, readCandles(b.Context(), client.CandleQuery{Pair: query.pair, From: query.from, To: query.to,
		Interval: query.interval})), 0
}

// readInTypeScript excludes the start of Node.js and of the client.
func (f *seriesFixture) readInTypeScript(b *testing.B, query seriesQuery) (rowCount int, elapsed time.Duration) {
	output := f.runProgram(b, "../sdk/typescript/node_modules/.bin/tsx", "../sdk/typescript/bench/series.ts", f.url, f.genesisFile,
		f.checkpointFile, query.pair, fmt.Sprint(query.from.UnixMilli()), fmt.Sprint(query.to.UnixMilli()),
		fmt.Sprint(query.interval.Milliseconds()), strconv.FormatBool(query.isVerified))
	_, err := fmt.Sscan(string(output), &rowCount, &elapsed)
	require.NoError(b, err)
	return rowCount, elapsed
}

func (f *seriesFixture) readWithCommand(b *testing.B, query seriesQuery) (int, time.Duration) {
	arguments := []string{"history"}
	if query.interval > 0 {
		arguments = []string{"candles", "--interval", query.interval.String()}
	}
	arguments = append(arguments, query.pair, "--csv", "--from", query.from.Format(time.RFC3339), "--to", query.to.Format(time.RFC3339),
		"--unverified="+strconv.FormatBool(!query.isVerified))
	return bytes.Count(f.runProgram(b, f.binary, slices.Concat(arguments, f.listReaderFlags())...), []byte("\n")) - 1, 0
}

// BenchmarkSeries reads the newest whole hours of a random pair through each interface.
func BenchmarkSeries(b *testing.B) {
	f := newSeriesFixture(b)
	end := time.UnixMilli(f.genesis.SampleTimeMs(*seriesRounds)).Truncate(time.Hour)
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	for _, shape := range []struct {
		name               string
		duration, interval time.Duration
	}{
		{"minute", time.Minute, 0}, {"hour", time.Hour, 0}, {"day", day, 0},
		{"hours-of-day", day, time.Hour}, {"minutes-of-day", day, time.Minute}, {"hours-of-year", year, time.Hour},
	} {
		for _, reader := range []struct {
			name string
			read func(*testing.B, seriesQuery) (int, time.Duration)
		}{{"http", f.readOverHTTP}, {"go", f.readInGo}, {"typescript", f.readInTypeScript}, {"command", f.readWithCommand}} {
			for _, mode := range []string{"unverified", "verified"} {
				query := seriesQuery{"", end.Add(-shape.duration), end, shape.interval, mode == "verified"}
				// Verified candles read every round, as the verified results of the same range do.
				if query.from.UnixMilli() <= f.genesis.GenesisTimeMs || query.isVerified && (reader.name == "http" || shape.interval > 0) {
					continue
				}
				b.Run(shape.name+"/"+mode+"/"+reader.name, func(b *testing.B) {
					var durations []time.Duration
					for b.Loop() {
						query.pair = f.genesis.Committee.Pairs[rand.IntN(*seriesPairs)]
						start := time.Now()
						rowCount, elapsed := reader.read(b, query)
						if elapsed == 0 {
							elapsed = time.Since(start)
						}
						durations = append(durations, elapsed)
						require.Equal(b, int(shape.duration/max(shape.interval, *seriesPeriod)), rowCount)
					}
					b.ReportMetric(0, "ns/op")
					reportLatencies(b, "", durations)
				})
			}
		}
	}
}
