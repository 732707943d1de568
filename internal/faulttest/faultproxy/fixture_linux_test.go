package faultproxy_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy/testcase"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	periodMs = 30_000
	// firstCurrentRound follows the retirement of the genesis committee by 30 days.
	firstCurrentRound = 30 * 2880
)

// fixture is a chain whose checkpoint is one hour and one handover old. Rounds were skipped before
// the latest one, so that it alone is fresh and every read has one right answer.
type fixture struct {
	network   *apitest.Network
	honestURL string
	// input lacks the endpoints and the reads.
	input   testcase.Case
	options faultproxy.Options
	// currentCheckpoint is at the latest round. With it, a read of history is a client's first request.
	currentCheckpoint string
}

// expectation is a read with the outcomes that are right, as "CODE VALUE".
type expectation struct {
	read     testcase.Read
	outcomes []string
}

func expect(read testcase.Read, outcomes ...string) expectation { return expectation{read, outcomes} }

func newNetwork() *apitest.Network {
	network := apitest.NewNetwork(4, 3, time.UnixMilli(1_800_000_000_000))
	network.Genesis.PeriodMs = periodMs
	network.Tip.Header = network.Genesis.Header()
	network.AddRounds(4)
	return network
}

// extendToCheckpoint returns the chain of the fixture up to its checkpoint.
func extendToCheckpoint() *apitest.Network {
	network := newNetwork()
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: firstCurrentRound})
	network.AddRounds(10)
	return network
}

// extendToLatestRound completes the result of extendToCheckpoint.
func extendToLatestRound(network *apitest.Network) {
	network.AddRounds(int(firstCurrentRound + 110 - network.Tip.Header.Round))
	network.HandOver(5, chaintest.NewPairs(3))
	network.AddRounds(15)
	network.AddRound(chaintest.Options{Round: network.Tip.Header.Round + 4, Price: func(_, pair int) chain.Price {
		return []chain.Price{chain.MinPrice + 7, chain.NoPrice, chain.MinPrice}[pair]
	}})
}

func startNode(t *testing.T, network *apitest.Network) string {
	return network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}).URL
}

func newFixture(t *testing.T) *fixture {
	network := extendToCheckpoint()
	lagging := startNode(t, network)
	checkpoint := readCheckpoint(t, network, lagging)
	extendToLatestRound(network)

	f := newHonestFixture(t, network, checkpoint)
	f.options.Branches = []string{lagging, startBranchWithCurrentTimes(t, network), startBranchWithCurrentRounds(t, network)}
	f.options.CertifyWithRetiredKeys = func(header *chain.Header) chain.Certificate {
		header.CommitteeHash = network.Genesis.Committee.Hash()
		return network.Certify(header, chain.Finalize, 3)
	}
	return f
}

// newHonestFixture returns a fixture whose proxy has only the answers of an honest node of network.
func newHonestFixture(t *testing.T, network *apitest.Network, checkpoint string) *fixture {
	honest := network.StartNode(t, apitest.NodeOptions{}).URL
	genesis, err := json.Marshal(network.Genesis)
	require.NoError(t, err)
	return &fixture{
		network: network, honestURL: honest, currentCheckpoint: readCheckpoint(t, network, honest),
		input: testcase.Case{
			Genesis: string(genesis), NetworkID: network.Genesis.NetworkID().String(), Checkpoint: checkpoint,
			NowMs: network.Now().UnixMilli(), RequestTimeoutMs: requestTimeout.Milliseconds(),
		},
		options: faultproxy.Options{Upstream: honest, Timeout: *requestTimeout, Headers: listHeaders(network)},
	}
}

func readCheckpoint(t *testing.T, network *apitest.Network, url string) string {
	options := client.Options{Genesis: network.Genesis, Endpoints: []string{url}, Now: network.Now, TrustExpiredCheckpoint: true}
	oracle, err := client.New(options)
	require.NoError(t, err)
	defer oracle.Close()
	_, err = oracle.GetLatestRound(t.Context())
	require.NoError(t, err)
	checkpoint, err := json.Marshal(oracle.Checkpoint())
	require.NoError(t, err)
	return string(checkpoint)
}

// listHeaders returns each header with two valid certificates, as different nodes can hold them.
func listHeaders(network *apitest.Network) []chain.CertifiedHeader {
	var headers []chain.CertifiedHeader
	for number := uint64(firstCurrentRound); number <= network.Tip.Header.Round; number++ {
		if round := network.Rounds[number]; round != nil {
			other := chain.NewCertifiedHeader(round)
			other.Certificate = network.Certify(&round.Header, chain.Finalize, 4)
			headers = append(headers, chain.NewCertifiedHeader(round), other)
		}
	}
	return headers
}

// startBranchWithCurrentTimes serves rounds of the genesis committee's term, with timestamps of the last hours.
func startBranchWithCurrentTimes(t *testing.T, network *apitest.Network) string {
	branch := newNetwork()
	for _, age := range []time.Duration{2 * time.Hour, 0} {
		round := branch.AddRound(chaintest.Options{})
		round.Header.TimestampMs = network.Now().Add(-age).UnixMilli()
		round.Certificate = branch.Certify(&round.Header, chain.Finalize, 3)
	}
	return startNode(t, branch)
}

// startBranchWithCurrentRounds serves a chain in which the genesis committee never retired.
func startBranchWithCurrentRounds(t *testing.T, network *apitest.Network) string {
	branch := newNetwork()
	branch.AddRound(chaintest.Options{Round: network.Tip.Header.Round - 10})
	branch.AddRounds(10)
	return startNode(t, branch)
}

func (f *fixture) formatPrice(round uint64) string {
	return fmt.Sprintf("ok %d:%s", round, f.network.Rounds[round].Results[0].Price.Value())
}

func (f *fixture) formatAverage(code string, fromMs, toMs int64) string {
	averager := chain.NewAverager(f.network.Genesis, "BTC-USD", fromMs, toMs)
	for number := uint64(firstCurrentRound); !averager.IsComplete(); number++ {
		if round := f.network.Rounds[number]; round != nil && round.IsCertified() {
			averager.AddRound(&round.Header, round.Results[0].Price, true)
		} else if round != nil {
			averager.AddUncertifiedRound(&round.Header)
		}
	}
	average := averager.ComputeAverage()
	return fmt.Sprintf("%s %d:%s", code, average.CoveredMs, average.Value)
}

func (f *fixture) listGatewayExpectations() []expectation {
	return []expectation{{testcase.Read{Method: "gateway", Pair: "BTC-USD"}, []string{f.formatPrice(f.network.Tip.Header.Round)}}}
}

// listSDKExpectations takes the outcomes from the generated chain, and not from a client.
func (f *fixture) listSDKExpectations() []expectation {
	const pair, windowMs = "BTC-USD", 30 * periodMs
	latest := f.network.Tip.Header.Round
	nowMs := f.input.NowMs
	past := latest - 40
	pastMs := f.network.Rounds[past].Header.TimestampMs
	rate, _ := f.network.Tip.Committee.ComputeRate(f.network.Rounds[latest].Results, "BTC-T2")

	return []expectation{
		expect(testcase.Read{Method: "getLatestRound", Pair: pair}, f.formatPrice(latest)),
		expect(testcase.Read{Method: "getPrice", Pair: pair}, f.formatPrice(latest)),
		expect(testcase.Read{Method: "getPrice", Pair: "T1-USD"}, "no_price "),
		expect(testcase.Read{Method: "getLastPrice", Pair: "T1-USD"}, "stale "),
		expect(testcase.Read{Method: "getRate", Pair: "BTC-T2"}, fmt.Sprintf("ok %d:%s", latest, rate.Value)),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: past}, f.formatPrice(past)),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: latest - 1}, "skipped "),
		expect(testcase.Read{Method: "getPriceAtTime", Pair: pair, TimeMs: pastMs + 1}, f.formatPrice(past)),
		expect(testcase.Read{Method: "getRounds", Pair: pair, Round: past, Limit: 2}, f.formatPrice(past+1)),
		expect(testcase.Read{Method: "getAverage", Pair: pair, FromMs: pastMs + 1, ToMs: pastMs + windowMs},
			f.formatAverage("ok", pastMs+1, pastMs+windowMs)),
		expect(
			testcase.Read{Method: "getRecentAverage", Pair: pair, WindowMs: windowMs},
			f.formatAverage("incomplete", nowMs-windowMs, nowMs),
		),
		// An endpoint can hide the price of a candle, but cannot invent one.
		expect(testcase.Read{Method: "readCandles", Pair: pair, FromMs: pastMs, ToMs: pastMs + periodMs/2}, f.formatPrice(past), "ok "),
		expect(testcase.Read{Method: "getPairs"}, "ok BTC-USD=listed,T1-USD=listed,T2-USD=listed"),
		expect(testcase.Read{Method: "view", Pair: pair}, f.formatPrice(latest)),
		expect(testcase.Read{Method: "subscribe", Pair: pair, Round: latest}, f.formatPrice(latest)),
	}
}
