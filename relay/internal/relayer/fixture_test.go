package relayer_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

const replaceAfter = 5 * time.Second

// otherAccount deploys the verifier, and sends what the test submits.
var otherAccount = anvil.GetAccount(3)

// fixture is an oracle node with a generated chain, and an EVM node with a verifier. Only the test adds rounds and blocks.
type fixture struct {
	t        *testing.T
	network  *apitest.Network
	oracle   *apitest.Node
	rpcURL   string
	node     *ethnode.Node
	verifier common.Address
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture(t *testing.T) *fixture { return newFixtureWithPairs(t, 12) }

func newFixtureWithPairs(t *testing.T, pairCount int) *fixture {
	t.Parallel()
	f := &fixture{t: t, network: apitest.NewNetwork(4, pairCount, time.Unix(1_800_000_000, 0))}
	f.network.AddRounds(1)
	f.oracle = f.network.StartNode(t, apitest.NodeOptions{})
	f.rpcURL = evmtest.StartAnvil(t, "--no-mining", "--timestamp", fmt.Sprint(f.network.Now().Unix()))
	f.node = must(ethnode.New(f.rpcURL, time.Minute))
	f.deployVerifier(contract.Verifier)
	return f
}

func (f *fixture) deployVerifier(artifact *contract.Artifact) {
	code := must(contract.EncodeVerifierDeployment(f.network.Genesis, f.network.Tip.Header, f.network.Tip.Committee, time.Minute))
	code = slices.Concat(artifact.Bytecode, code[len(contract.Verifier.Bytecode):])
	hash := must(f.node.SendCall(f.t.Context(), otherAccount, nil, code))
	f.mineBlock()
	f.verifier = must(f.node.WaitForReceipt(f.t.Context(), hash)).ContractAddress
}

// useVersion1 replaces the verifier by one with the code of release 0.3.0.
func (f *fixture) useVersion1() {
	f.deployVerifier(contract.MustParseArtifact(must(os.ReadFile("testdata/PriceVerifier1.json"))))
}

func (f *fixture) callAnvil(method string, arguments ...any) {
	f.t.Helper()
	require.NoError(f.t, f.node.Client.Client().CallContext(f.t.Context(), nil, method, arguments...))
}

// mineBlock includes the pending transactions at the oracle's time, or just after the last block.
func (f *fixture) mineBlock() {
	f.callAnvil("evm_mine", max(uint64(f.network.Now().Unix()), must(f.node.HeaderByNumber(f.t.Context(), nil)).Time+1))
}

// submit mines a call of another account.
func (f *fixture) submit(calldata []byte) {
	hash := must(f.node.SendCall(f.t.Context(), otherAccount, &f.verifier, calldata))
	f.mineBlock()
	must(f.node.WaitForReceipt(f.t.Context(), hash))
}

func newPriceOptions(text string) chaintest.Options {
	price := chain.NoPrice
	if text != "" {
		price = must(chain.ParsePrice(text))
	}
	return chaintest.Options{Price: func(int, int) chain.Price { return price }}
}

// publishRound serves a round after delay, in which every pair has the given price, or none if that is empty.
func (f *fixture) publishRound(delay time.Duration, price string) *chain.Round {
	options := newPriceOptions(price)
	options.Round = f.network.Tip.Header.Round + uint64(delay/time.Second)
	return f.publishOptions(options)
}

func (f *fixture) publishOptions(options chaintest.Options) *chain.Round {
	round := f.network.AddRound(options)
	f.oracle.Sync(f.t)
	// The EVM node's clock dates its pending block.
	f.callAnvil("evm_setTime", f.network.Now().Unix())
	return round
}

func (f *fixture) readState() *contract.State {
	return must(f.node.NewReader(nil).ReadState(f.t.Context(), f.verifier))
}

func (f *fixture) readPrice(pairID uint16) contract.StoredPrice {
	return must(f.node.NewReader(nil).ReadStoredPrices(f.t.Context(), f.verifier, pairID))[0]
}

// requireRelayed checks that the verifier holds the result of BTC-USD in round.
func (f *fixture) requireRelayed(round *chain.Round) {
	f.t.Helper()
	stored := f.readPrice(0)
	require.Equal(f.t, round.Header.TimestampMs/1000, stored.Time.Int64())
	require.Equal(f.t, contract.ScalePrice(round.Results[0].Estimate).String(), stored.Estimate.String())
}

// testRelayer is a relayer with its metrics and log.
type testRelayer struct {
	*relayer.Relayer
	f        *fixture
	registry *prometheus.Registry
	log      bytes.Buffer
}

// newRelayer relays BTC-USD from the first account, unless configure changes that.
func (f *fixture) newRelayer(configure ...func(*relayer.Options)) *testRelayer {
	r := &testRelayer{f: f, registry: prometheus.NewRegistry()}
	options := relayer.Options{
		Oracle: client.Options{Genesis: f.network.Genesis, Endpoints: []string{f.oracle.URL}, Now: f.network.Now},
		Nodes:  []*ethnode.Node{f.node}, Account: anvil.GetAccount(0), Verifier: f.verifier,
		Policy: relayer.Policy{Pairs: []string{"BTC-USD"}, DeviationBps: 50, Heartbeat: 10 * time.Minute, ToleranceBps: 50,
			MaxEvidenceAge: 4 * time.Minute},
		ReplaceAfter: replaceAfter, AuditWait: time.Minute,
		MaxFee: big.NewInt(1000 * params.GWei), MinBalance: big.NewInt(params.Ether),
		Logger: slog.New(slog.NewTextHandler(&r.log, nil)), Registry: r.registry,
	}
	for _, change := range configure {
		change(&options)
	}
	r.Relayer = must(relayer.New(options))
	f.t.Cleanup(func() { _ = r.Close() }) // It reports a fork.
	return r
}

func (r *testRelayer) step() {
	r.f.t.Helper()
	require.NoError(r.f.t, r.Step(r.f.t.Context()))
}

// readMetric returns the sum of the series of a metric that have all the label values.
func (r *testRelayer) readMetric(name string, labelValues ...string) (sum float64) {
	for _, family := range must(r.registry.Gather()) {
		for _, metric := range family.Metric {
			matchCount := 0
			for _, label := range metric.Label {
				matchCount += strings.Count(" "+strings.Join(labelValues, " ")+" ", " "+label.GetValue()+" ")
			}
			if family.GetName() == "oracle_relay_"+name && matchCount == len(labelValues) {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

// settle steps and mines until the relayer has nothing to send, and returns the actions that it has sent.
func (r *testRelayer) settle() (actions []string) {
	r.f.t.Helper()
	for range 20 {
		offset := r.log.Len()
		r.step()
		_, sent, hasSent := strings.Cut(r.log.String()[offset:], `"transaction sent" action=`)
		if !hasSent {
			return actions
		}
		actions = append(actions, strings.Fields(sent)[0])
		r.f.mineBlock()
	}
	require.FailNow(r.f.t, "the relayer keeps sending", "%s", &r.log)
	return nil
}

// rpcFault handles a JSON-RPC request in place of the node, which forward calls.
type rpcFault func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter))

// startProxy returns a node whose URL has a secret, and whose requests pass through the fault that is stored, if any.
func (f *fixture) startProxy() (*ethnode.Node, *atomic.Pointer[rpcFault]) {
	proxy, fault := httputil.NewSingleHostReverseProxy(must(url.Parse(f.rpcURL))), new(atomic.Pointer[rpcFault])
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if user, _, _ := request.BasicAuth(); user != "secret" || request.URL.RequestURI() != "/secret?key=secret" {
			http.Error(writer, "the credentials are missing", http.StatusUnauthorized)
			return
		}
		body := must(io.ReadAll(request.Body))
		forward := func(writer http.ResponseWriter) {
			request.URL.Path, request.Body = "/", io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(writer, request)
		}
		if handle := fault.Load(); handle != nil {
			(*handle)(writer, string(body), forward)
		} else {
			forward(writer)
		}
	}))
	f.t.Cleanup(server.Close)
	return must(ethnode.New(strings.Replace(server.URL, "//", "//secret@", 1)+"/secret?key=secret", time.Minute)), fault
}

func useNodes(nodes ...*ethnode.Node) func(*relayer.Options) {
	return func(options *relayer.Options) { options.Nodes = nodes }
}
