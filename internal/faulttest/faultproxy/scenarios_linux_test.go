package faultproxy_test

import (
	"testing"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy/testcase"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var scenarios = []struct {
	name  string
	build func(*testing.T) (*fixture, []expectation)
}{
	{"old_keys", func(t *testing.T) (*fixture, []expectation) {
		f := newFixture(t)
		return f, f.listSDKExpectations()
	}},
	{"retired_keys", buildRetiredKeysScenario},
	{"fork", buildForkScenario},
	{"restarts", buildRestartsScenario},
	{"truncation", buildTruncationScenario},
}

func runScenarios(t *testing.T, command []string, concurrency int) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			f, expectations := scenario.build(t)
			f.runCases(t, command, concurrency, expectations)
		})
	}
}

var forgedPrices = chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }}

// The checkpoint's committee has retired since, and its keys continue the chain up to a fresh round.
func buildRetiredKeysScenario(t *testing.T) (*fixture, []expectation) {
	f, forged := newFixture(t), extendToCheckpoint()
	for forged.Tip.Header.Round < f.network.Tip.Header.Round {
		forged.AddRound(forgedPrices)
	}
	f.options.Upstream, f.options.Branches = startNode(t, forged), []string{f.honestURL}
	return f, f.listSDKExpectations()
}

// Both committees have signed a second branch, which the proxy mixes with the first. The checkpoints follow the fork.
func buildForkScenario(t *testing.T) (*fixture, []expectation) {
	network, branch := extendToCheckpoint(), extendToCheckpoint()
	network.AddRounds(10)
	checkpoint := readCheckpoint(t, network, startNode(t, network))
	branch.AddRound(forgedPrices)
	extendToLatestRound(network)
	for range 99 {
		branch.AddRound(forgedPrices)
	}
	extendToLatestRound(branch)

	f := newHonestFixture(t, network, checkpoint)
	f.options.Upstream, f.options.Branches = startNode(t, branch), []string{f.honestURL}
	return f, addOutcome(f.listSDKExpectations(), "fork ")
}

func addOutcome(expectations []expectation, outcome string) []expectation {
	for index := range expectations {
		expectations[index].outcomes = append(expectations[index].outcomes, outcome)
	}
	return expectations
}

// The rounds of newRestartedNetwork.
const (
	certifiedBase   = firstCurrentRound + 10
	uncertifiedBase = firstCurrentRound + 20
)

// newRestartedNetwork restarts five rounds after each base. With isFirstBaseHidden, neither base has its own certificate.
func newRestartedNetwork(isFirstBaseHidden bool) *apitest.Network {
	network := extendToCheckpoint()
	if certificate := network.Restart(certifiedBase + 5); isFirstBaseHidden {
		network.Rounds[certifiedBase].Certificate = certificate
	}
	network.AddRounds(6)
	network.Rounds[uncertifiedBase].Certificate = network.Restart(uncertifiedBase + 5)
	network.AddRounds(6)
	network.AddRound(chaintest.Options{Round: network.Tip.Header.Round + 4})
	return network
}

// newOrphanedNetwork has the four rounds that the first restart of newRestartedNetwork drops.
func newOrphanedNetwork() *apitest.Network {
	network := extendToCheckpoint()
	network.AddRounds(4)
	return network
}

// The proxy hides the certificate of one base, and claims that rounds are unknown.
func buildRestartsScenario(t *testing.T) (*fixture, []expectation) {
	const pair = "BTC-USD"
	start, mislabeled := extendToCheckpoint(), newRestartedNetwork(true)
	mislabeled.Rounds[certifiedBase-1].Certificate = mislabeled.Rounds[certifiedBase].Certificate
	f := newHonestFixture(t, newRestartedNetwork(false), readCheckpoint(t, start, startNode(t, start)))
	f.options.Upstream, f.options.Branches = startNode(t, newRestartedNetwork(true)), []string{startNode(t, mislabeled)}
	f.options.RefusalCodes = []string{schema.CodeUnknown, schema.CodeUnknown, schema.CodeUnknown, schema.CodeSyncing}

	getTimeMs := f.network.Genesis.SampleTimeMs
	fromMs, toMs := getTimeMs(certifiedBase-3), getTimeMs(uncertifiedBase+8)
	baseMs := f.network.Rounds[uncertifiedBase].Header.TimestampMs
	return f, append(f.listLatestExpectations(),
		expect(testcase.Read{Method: "subscribe", Pair: pair, Round: f.network.Tip.Header.Round},
			f.formatPrice(f.network.Tip.Header.Round)),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: certifiedBase - 1}, f.formatPrice(certifiedBase-1)),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: certifiedBase}, f.formatPrice(certifiedBase)),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: certifiedBase + 2}, "unknown "),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: uncertifiedBase}, "unknown "),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: f.network.Tip.Header.Round - 1}, "skipped "),
		expect(testcase.Read{Method: "getPriceAtTime", Pair: pair, TimeMs: getTimeMs(certifiedBase) + 1}, f.formatPrice(certifiedBase)),
		expect(testcase.Read{Method: "getPriceAtTime", Pair: pair, TimeMs: getTimeMs(uncertifiedBase) + 1}, "unknown "),
		expect(testcase.Read{Method: "getRounds", Pair: pair, Round: certifiedBase - 1, Limit: 2}, f.formatPrice(certifiedBase)),
		expect(testcase.Read{Method: "getRounds", Pair: pair, Round: uncertifiedBase - 1, Limit: 2}, f.formatPrice(uncertifiedBase+5)),
		expect(testcase.Read{Method: "readCandles", Pair: pair, FromMs: baseMs, ToMs: baseMs + 1}, "ok "),
		expect(testcase.Read{Method: "getAverage", Pair: pair, FromMs: fromMs, ToMs: toMs}, f.formatAverage("incomplete", fromMs, toMs)),
	)
}

// A restart has dropped the checkpoint's round, and the proxy still serves the chain of the orphans.
func buildTruncationScenario(t *testing.T) (*fixture, []expectation) {
	const pair = "BTC-USD"
	orphaned := newOrphanedNetwork()
	url := startNode(t, orphaned)
	f := newHonestFixture(t, newRestartedNetwork(false), readCheckpoint(t, orphaned, url))
	f.currentCheckpoint = f.input.Checkpoint
	f.options.Upstream, f.options.Branches = url, []string{f.honestURL}
	return f, append(f.listLatestExpectations(),
		expect(testcase.Read{Method: "subscribe", Pair: pair, Round: f.network.Tip.Header.Round}, "truncated "),
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: uncertifiedBase - 1}, "truncated "),
		expect(testcase.Read{Method: "getRecentAverage", Pair: pair, WindowMs: 5 * periodMs}, "truncated "),
		// The checkpoint proves a round before the base without a request for the latest one.
		expect(testcase.Read{Method: "getPriceAt", Pair: pair, Round: certifiedBase - 3}, "truncated ", f.formatPrice(certifiedBase-3)),
	)
}

// listLatestExpectations requires a latest round with a price of BTC-USD.
func (f *fixture) listLatestExpectations() (expectations []expectation) {
	for _, method := range []string{"getLatestRound", "getPrice", "getLastPrice", "view"} {
		expectations = append(expectations,
			expect(testcase.Read{Method: method, Pair: "BTC-USD"}, f.formatPrice(f.network.Tip.Header.Round)))
	}
	return expectations
}
