package relayer_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

// The second node has stopped before the relayer's first transaction, and blocks then require twice the suggested tip.
func TestStalledNodeStopsNoRaiseOfTheTip(t *testing.T) {
	f := newFixture(t)
	p, usePool := f.startPool(1)
	stalled, fault := f.startProxy()
	oldHead := must(json.Marshal(must(f.node.HeaderByNumber(t.Context(), nil))))
	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		switch {
		case strings.Contains(body, "eth_getBlockByNumber") && strings.Contains(body, "latest"):
			_, _ = fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": 1, "result": %s}`, oldHead)
		case strings.Contains(body, "eth_getBlockByNumber"):
			_, _ = fmt.Fprint(writer, `{"jsonrpc": "2.0", "id": 1, "result": null}`)
		case strings.Contains(body, "eth_sendRawTransaction"):
			_, _ = fmt.Fprint(writer, `{"jsonrpc": "2.0", "id": 1, "result": "0x"}`)
		default:
			forward(writer)
		}
	})))
	r := f.newRelayer(usePool, func(options *relayer.Options) { options.Nodes = append(options.Nodes, stalled) })
	f.publishRound(2*time.Minute, "100")
	p.requireCurrentPrice(r, 1)

	// Four raises by a quarter exceed that tip.
	p.change(func() { p.isFull = true })
	for range 5 {
		p.runBlock(r)
	}
	require.Greater(t, p.pending.GasTipCap().Int64(), int64(2*params.GWei))
	require.Zero(t, r.readMetric("transactions_total", "displaced"))
}

func TestNodeThatDiscardsTransactionsDelaysOnlyOneUpdate(t *testing.T) {
	f := newFixture(t)
	proxy, fault := f.startProxy()
	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		if strings.Contains(body, "eth_sendRawTransaction") {
			_, _ = fmt.Fprint(writer, `{"jsonrpc": "2.0", "id": 1, "result": "0x"}`)
		} else {
			forward(writer)
		}
	})))
	r := f.newRelayer(useNodes(proxy, f.node))
	f.publishRound(time.Second, "100")
	r.step()
	f.mineBlock()
	round := f.publishRound(replaceAfter, "90")
	r.step()
	r.step()
	f.mineBlock()
	f.requireRelayed(round)

	for _, price := range []string{"80", "70"} {
		round = f.publishRound(time.Second, price)
		require.Equal(t, []string{"update"}, r.settle())
		f.requireRelayed(round)
	}
}

func TestRelayerLeavesASlowNode(t *testing.T) {
	for _, method := range []string{"eth_getBlockByNumber", "eth_call"} {
		t.Run(method, func(t *testing.T) {
			f := newFixture(t)
			slow, slowFault := f.startProxy()
			slowFault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
				if strings.Contains(body, method) {
					f.network.AdvanceClock(2 * time.Second)
				}
				forward(writer)
			})))
			other, otherFault := f.startProxy()
			r := f.newRelayer(useNodes(slow, other))
			require.ErrorContains(t, r.Step(t.Context()), "took over 1s")
			round := f.publishRound(10*time.Second, "100")
			require.Equal(t, []string{"update"}, r.settle())
			f.requireRelayed(round)

			otherFault.Store(new(rpcFault(func(http.ResponseWriter, string, func(http.ResponseWriter)) { panic(http.ErrAbortHandler) })))
			require.Error(t, r.Step(t.Context()))
			require.ErrorContains(t, r.Step(t.Context()), "took over 1s", "one failure gives the slow node no step")
			require.Error(t, r.Step(t.Context()))
			round = f.publishRound(10*time.Second, "90")
			r.step() // Only the slow node is left.
			f.mineBlock()
			f.requireRelayed(round)
		})
	}
}

// EV1282. Only the first two reads of a step are timed.
func TestKnownRelayerStaysAtANodeThatIsSlowOnlyInLaterRequests(t *testing.T) {
	f := newFixture(t)
	slow, slowFault := f.startProxy()
	var slowRequestCount atomic.Int64
	slowFault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		if strings.Contains(body, "eth_sendRawTransaction") {
			slowRequestCount.Add(1)
			f.network.AdvanceClock(2 * time.Second)
		}
		forward(writer)
	})))
	other, _ := f.startProxy()
	r := f.newRelayer(useNodes(slow, other))
	for _, price := range []string{"100", "90"} {
		round := f.publishRound(10*time.Second, price)
		r.settle()
		f.requireRelayed(round)
	}

	var violation error
	if count := slowRequestCount.Load(); count > 1 {
		violation = fmt.Errorf("the slow node got %d transactions", count)
	}
	knownbug.ExpectFailure(t, "EV1282", violation)
}
