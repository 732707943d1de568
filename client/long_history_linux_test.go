package client_test

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// A year of 30 s rounds is -rounds 1051200 -handovers 100 -members 120. The store takes 24 bytes for each pair and round.
var (
	longRoundCount    = flag.Int("rounds", 4000, "the length of the long history, whose first half has format 1")
	longHandoverCount = flag.Int("handovers", 20, "the handovers in the long history, at least 8")
	longMemberCount   = flag.Int("members", 7, "the members of each committee of the long history")
	longPairCount     = flag.Int("pairs", 400, "the pairs of the long history, at least 5")
	otherReader       = flag.String("reader", "",
		"a command that also reads the long history, as its ORACLE_* environment variables describe it")
	maxReadCPU = flag.Duration("max-cpu", 0, "the limit on the CPU time of each read of the long history; by default none")
)

const (
	maxReadRequests = 3
	maxReadBytes    = 16_000
	readSampleCount = 50
)

// longHistory is a stored chain. T1-USD and T2-USD lose their price in format 1 and 2, and T3-USD and T4-USD are delisted in those.
type longHistory struct {
	*apitest.Network
	node *apitest.Node
	// lastPricedRounds is indexed by pair.
	lastPricedRounds map[string]uint64
	unpricedPairs    []string
	lastFormat1Round uint64
}

func buildLongHistory(t *testing.T) *longHistory {
	network := apitest.NewFormat1Network(*longMemberCount, *longPairCount, genesisTime)
	network.Genesis.PeriodMs = 30_000
	network.Tip = network.Genesis.Tip()
	h := &longHistory{Network: network, node: network.StartNode(t, apitest.NodeOptions{}), lastPricedRounds: map[string]uint64{}}
	termCount, pairs := *longHandoverCount+1, chaintest.NewPairs(*longPairCount)
	for term := range termCount {
		switch term {
		case termCount / 4:
			h.unpricedPairs = append(h.unpricedPairs, "T1-USD")
			pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair string) bool { return pair == "T3-USD" })
		case termCount / 2:
			h.IsFormat1, h.lastFormat1Round = false, h.Tip.Header.Round
		case termCount * 3 / 4:
			h.unpricedPairs = append(h.unpricedPairs, "T2-USD", "T4-USD")
			pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair string) bool { return pair == "T4-USD" })
		}
		h.storeCopies(t, h.storeRound(t, nil), uint64(*longRoundCount*(term+1)/termCount))
		if term < termCount-1 {
			next := h.NewCommittee(term+1, *longMemberCount, pairs)
			require.NoError(t, h.node.Store.PutCommittee(next))
			for h.Tip.Committee != next {
				h.storeRound(t, next)
			}
		}
	}
	h.storeRound(t, nil)
	return h
}

// storeRound stores a round with commits, reveals and a valid certificate.
func (h *longHistory) storeRound(t *testing.T, approved *chain.Committee) *chain.Round {
	pairs, number := h.Tip.Committee.Pairs, h.Tip.MinRound()
	round := h.AddRound(chaintest.Options{Approve: approved, Price: func(member, pair int) chain.Price {
		if slices.Contains(h.unpricedPairs, pairs[pair]) {
			return chain.NoPrice
		}
		h.lastPricedRounds[pairs[pair]] = number
		return chain.MinPrice + chain.Price(1_000_000*pair+member) + chain.Price(number%100_000)
	}})
	clear(h.Transcripts)
	require.NoError(t, h.node.Store.Append(round))
	return round
}

// storeCopies stores successors of parent with its results up to lastRound. They also keep its certificate, because
// signing a year takes hours. A client that checked the certificate of a past round would fail on them.
func (h *longHistory) storeCopies(t *testing.T, parent *chain.Round, lastRound uint64) {
	var batch []*chain.Round
	for parent.Header.Round < lastRound {
		round := new(*parent)
		header := &round.Header
		header.Height, header.Round, header.TimestampMs = header.Height+2, header.Round+1, header.TimestampMs+h.Genesis.PeriodMs
		header.PreviousRound, header.PreviousHash = parent.Header.Round, parent.Header.Hash()
		if !h.IsFormat1 {
			round.Frontier = parent.Frontier.Append(parent.Header.HistorySize(), header.ParentLeaf())
			header.HistoryRoot, header.PreviousTimestampMs = round.Frontier.Root(), parent.Header.TimestampMs
		}
		h.Tip, batch, parent = h.Tip.Extend(round, h.Tip.Committee), append(batch, round), round
		if len(batch) == 4096 || header.Round == lastRound {
			require.NoError(t, h.node.Store.Append(batch...))
			batch = nil
		}
	}
}

// runOtherReader runs the command of the -reader flag, such as a measurement of the TypeScript SDK.
func (h *longHistory) runOtherReader(t *testing.T, checkpointFile string) {
	arguments := strings.Fields(*otherReader)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.Env = append(os.Environ(), "ORACLE_URL="+h.node.URL, "ORACLE_GENESIS_FILE="+h.WriteGenesis(t),
		"ORACLE_CHECKPOINT_FILE="+checkpointFile, fmt.Sprint("ORACLE_NOW_MS=", h.Now().UnixMilli()),
		fmt.Sprint("ORACLE_LAST_FORMAT1_ROUND=", h.lastFormat1Round), fmt.Sprint("ORACLE_LATEST_ROUND=", h.Tip.Header.Round))
	require.NoError(t, command.Run())
}

// recordingTransport keeps each response with its header fields, and replays it for a repeated request.
type recordingTransport map[string][]byte

func (r recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	url := request.URL.String()
	if r[url] == nil {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if r[url], err = httputil.DumpResponse(response, true); err != nil {
			return nil, err
		}
	}
	return http.ReadResponse(bufio.NewReader(bytes.NewReader(r[url])), request)
}

func readCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readCost is that of one read by a new client. Its CPU times are those of a second client, to which the responses are replayed.
type readCost struct {
	requestCount, byteCount int
	openCPU, readCPU        time.Duration
}

// measureRead checks that read returns the stored price of pair in round.
func (h *longHistory) measureRead(
	t *testing.T, checkpointFile, pair string, round uint64, read func(*client.Client) (*client.Price, error),
) (cost readCost) {
	stored, err := h.node.Store.Round(round)
	require.NoError(t, err)
	checkpoint, err := os.ReadFile(checkpointFile)
	require.NoError(t, err)
	responses := recordingTransport{}
	for range 2 {
		start := readCPUTime(t)
		oracle, err := client.New(client.Options{
			Genesis: h.Genesis, Endpoints: []string{h.node.URL}, Now: h.Now, CheckpointFile: checkpointFile,
			HTTPClient: &http.Client{Transport: responses}, RequestTimeout: time.Minute,
		})
		require.NoError(t, err)
		cost.openCPU = readCPUTime(t) - start
		price, err := read(oracle)
		cost.readCPU = readCPUTime(t) - start - cost.openCPU
		if stale, isStale := errors.AsType[*client.StaleError](err); isStale {
			price, err = stale.Price, nil
		}
		require.NoError(t, errors.Join(err, oracle.Close(), os.WriteFile(checkpointFile, checkpoint, 0o600)))
		expected := stored.Results[h.Committees[stored.Header.CommitteeHash].FindPair(pair)].Price.Value()
		require.Equal(t, []any{round, expected}, []any{price.Round, price.Value})
	}
	for _, response := range responses {
		cost.requestCount++
		cost.byteCount += len(response)
	}
	return cost
}

// reportCosts logs costs, and returns the highest of each.
func reportCosts(t *testing.T, name string, costs []readCost) (highest readCost) {
	slices.SortFunc(costs, func(a, b readCost) int { return int(a.readCPU - b.readCPU) })
	for _, cost := range costs {
		highest = readCost{max(highest.requestCount, cost.requestCount), max(highest.byteCount, cost.byteCount), 0, cost.readCPU}
	}
	median := costs[len(costs)/2]
	t.Logf("%-34s at most %d requests and %d bytes; CPU median %s, max %s; client.New %s",
		name, highest.requestCount, highest.byteCount, median.readCPU, highest.readCPU, median.openCPU)
	return highest
}

// It is not parallel, because it reads the CPU time of the process. The checkpoint is one round behind.
func TestCostOfAReadIsIndependentOfTheLengthOfHistory(t *testing.T) {
	h, ctx := buildLongHistory(t), t.Context()
	options := client.Options{CheckpointFile: t.TempDir() + "/checkpoint.json", TrustExpiredCheckpoint: true, RequestTimeout: time.Hour}
	creator := newClient(t, h.Network, options, h.node.URL)
	requireLatestRound(t, creator, h.Tip.Header.Round)
	require.NoError(t, creator.Close())
	require.Len(t, creator.Checkpoint().Terms, *longHandoverCount+1)
	h.storeRound(t, nil)

	if *otherReader != "" {
		h.runOtherReader(t, options.CheckpointFile)
	}

	costs := map[string][]readCost{}
	for range readSampleCount {
		pair := h.Tip.Committee.Pairs[rand.N(len(h.Tip.Committee.Pairs)-3)+3]
		for format, round := range map[string]uint64{
			"format 1": 1 + rand.N(h.lastFormat1Round),
			"format 2": h.lastFormat1Round + 1 + rand.N(h.Tip.Header.Round-h.lastFormat1Round-1),
		} {
			costs["price by round, "+format] = append(costs["price by round, "+format],
				h.measureRead(t, options.CheckpointFile, pair, round,
					func(c *client.Client) (*client.Price, error) { return c.GetPriceAt(ctx, pair, round) }))
			costs["price by time, "+format] = append(costs["price by time, "+format], h.measureRead(t, options.CheckpointFile, pair, round,
				func(c *client.Client) (*client.Price, error) {
					return c.GetPriceAtTime(ctx, pair, getSampleTime(h.Network, round).Add(time.Second))
				}))
		}
	}
	const unindexedName = "last price, delisted in format 1"
	for name, pair := range map[string]string{
		"last price, current": "BTC-USD", "last price, lost in format 1": "T1-USD", "last price, lost in format 2": "T2-USD",
		unindexedName: "T3-USD", "last price, delisted in format 2": "T4-USD",
	} {
		for range 5 {
			costs[name] = append(costs[name], h.measureRead(t, options.CheckpointFile, pair, h.lastPricedRounds[pair],
				func(c *client.Client) (*client.Price, error) { return c.GetLastPrice(ctx, pair) }))
		}
	}

	for _, name := range slices.Sorted(maps.Keys(costs)) {
		highest := reportCosts(t, name, costs[name])
		if name == unindexedName {
			// No later committee records such a delisting, so the proof consists of the committees of version 1.
			var violation error
			if highest.requestCount > maxReadRequests {
				violation = fmt.Errorf("%s: %d requests, expected at most %d", name, highest.requestCount, maxReadRequests)
			}
			knownbug.ExpectFailure(t, "CL305", violation)
			knownbug.ExpectAtMost(t, "CL305", "the request count", highest.requestCount, *longHandoverCount/2+5)
			continue
		}
		assert.LessOrEqual(t, highest.requestCount, maxReadRequests, name)
		assert.LessOrEqual(t, highest.byteCount, maxReadBytes, name)
		if *maxReadCPU > 0 {
			assert.Less(t, highest.readCPU, *maxReadCPU, name)
		}
	}
}
