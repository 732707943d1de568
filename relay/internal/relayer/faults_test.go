package relayer_test

import (
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

func (f *fixture) mineWithBaseFee(gwei int64) {
	f.callAnvil("anvil_setNextBlockBaseFeePerGas", (*hexutil.Big)(big.NewInt(gwei*params.GWei)))
	f.mineBlock()
}

func (f *fixture) readNonce(r *testRelayer) uint64 {
	return must(f.node.NonceAt(f.t.Context(), r.Account.Address, nil))
}

// sendTransfer sends a transaction of another process with the relayer's account and next nonce.
func (f *fixture) sendTransfer(r *testRelayer, gwei int64) {
	fee := big.NewInt(gwei * params.GWei)
	transaction := must(f.node.SignCall(f.t.Context(), r.Account, f.readNonce(r), ethnode.Fees{Tip: fee, Cap: fee},
		&common.Address{0xee}, nil))
	require.NoError(f.t, f.node.SendTransaction(f.t.Context(), transaction))
}

func TestNewProcessContinuesAfterACrashAtAnyStep(t *testing.T) {
	f := newFixture(t)
	f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	round := f.publishRound(time.Second, "100")
	storeKeys := func(options *relayer.Options) { options.Policy.StoresKeys = true }
	// Each transaction is sent by one process, and found pending by the next.
	for range 3 {
		f.newRelayer(storeKeys).step()
		f.newRelayer(storeKeys).step()
		f.mineBlock()
		if f.readPrice(0).Time.Sign() != 0 {
			break
		}
	}
	r := f.newRelayer(storeKeys)
	require.Equal(t, []string{"keys"}, r.settle())
	f.requireRelayed(round)
	require.EqualValues(t, 3, f.readNonce(r), "one handover, one update and the keys")
}

func TestStuckTransactionOfAnEarlierProcessIsReplaced(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.sendTransfer(r, 20)
	round := f.publishRound(time.Second, "100")
	for attempt := 0; r.readMetric("transactions_total", "sent") == 0; attempt++ {
		require.Less(t, attempt, 30)
		r.step()
	}
	f.mineBlock()
	f.requireRelayed(round)
	require.EqualValues(t, 1, f.readNonce(r))
}

func TestStuckTransactionIsReplacedByOneWithANewerRound(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.publishRound(time.Second, "100")
	r.step()
	f.mineWithBaseFee(100)
	f.publishRound(replaceAfter-time.Second, "101")
	r.step()
	require.EqualValues(t, 1, r.readMetric("transactions_total", "sent"))
	require.Zero(t, f.readNonce(r))

	round := f.publishRound(time.Second, "102")
	r.step()
	require.EqualValues(t, 5, r.readMetric("overdue_seconds"))
	f.mineWithBaseFee(100)
	require.Empty(t, r.settle())
	f.requireRelayed(round)
	require.EqualValues(t, 1, f.readNonce(r))
	require.Zero(t, r.readMetric("overdue_seconds"))
}

func TestFeesDoNotRiseWhileTheChainIsHalted(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	for range 10 {
		f.publishRound(replaceAfter, "100")
		r.step()
	}
	f.mineBlock()
	head := must(f.node.HeaderByNumber(t.Context(), nil))
	transaction := must(f.node.TransactionInBlock(t.Context(), head.Hash(), 0))
	require.Equal(t, must(f.node.SuggestGasTipCap(t.Context())), transaction.GasTipCap())
}

func TestFeeLimitIsNeverExceeded(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer(func(options *relayer.Options) { options.MaxFee = big.NewInt(50 * params.GWei) })
	f.mineWithBaseFee(51)
	f.publishRound(time.Second, "100")
	require.ErrorContains(t, r.Step(t.Context()), "exceeds the fee limit")

	f.mineWithBaseFee(40)
	r.step()
	f.mineWithBaseFee(60)
	f.publishRound(replaceAfter, "101")
	require.ErrorContains(t, r.Step(t.Context()), "exceeds the fee limit")
	require.Zero(t, f.readNonce(r))

	f.mineWithBaseFee(45)
	round := f.publishRound(replaceAfter, "102")
	r.settle()
	f.requireRelayed(round)
}

func TestDroppedTransactionIsSentAgain(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.publishRound(time.Second, "100")
	r.step()
	f.callAnvil("anvil_dropAllTransactions")
	round := f.publishRound(replaceAfter, "100")
	r.settle()
	f.requireRelayed(round)
}

func TestTransactionThatAnotherHasReplacedIsSentAgain(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	round := f.publishRound(time.Second, "100")
	r.step()
	f.sendTransfer(r, 100)
	f.mineBlock()
	require.Equal(t, []string{"update"}, r.settle())
	f.requireRelayed(round)
	require.EqualValues(t, 1, r.readMetric("transactions_total", "displaced"))
}

func TestRevertedUpdateIsFollowedByANewOne(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.publishRound(time.Second, "100")
	r.step()
	round := f.publishRound(2*time.Minute, "100")
	f.mineBlock()
	require.Equal(t, []string{"update"}, r.settle())
	f.requireRelayed(round)
	require.EqualValues(t, 1, r.readMetric("transactions_total", "reverted"))
}

func TestReorganizationThatDropsAHandoverIsRepaired(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer(func(options *relayer.Options) { options.Policy.StoresKeys = true })
	f.mineBlock()
	oldState := f.readState()
	f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	f.publishRound(time.Second, "100")
	expectedActions := []string{"handover", "update", "keys"}
	require.Equal(t, expectedActions, r.settle())

	round := f.publishRound(time.Second, "110")
	r.step()
	f.callAnvil("anvil_reorg", len(expectedActions), []any{})
	require.Equal(t, oldState, f.readState())
	require.Zero(t, f.readNonce(r))
	require.Equal(t, expectedActions, r.settle())
	f.requireRelayed(round)
}

func TestRelayerResumesAfterAnRPCOutage(t *testing.T) {
	f := newFixture(t)
	proxy, fault := f.startProxy()
	r := f.newRelayer(useNodes(proxy))
	for _, method := range []string{"eth_getBlockByNumber", "eth_call", "eth_getBalance", "eth_getTransactionCount", "eth_chainId",
		"eth_maxPriorityFeePerGas", "eth_estimateGas", "eth_sendRawTransaction"} {
		fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
			if strings.Contains(body, `"`+method+`"`) {
				panic(http.ErrAbortHandler)
			}
			forward(writer)
		})))
		round := f.publishRound(10*time.Minute, "100")
		f.mineBlock()
		err := r.Step(t.Context())
		require.Error(t, err, method)
		require.NotContains(t, err.Error(), "secret")
		fault.Store(nil)
		require.Equal(t, []string{"update"}, r.settle(), method)
		f.requireRelayed(round)
	}
	require.EqualValues(t, 8, r.readMetric("errors_total", "evm"))
}

func TestLostReplyToASendCausesNoSecondTransaction(t *testing.T) {
	f := newFixture(t)
	proxy, fault := f.startProxy()
	r := f.newRelayer(useNodes(proxy))
	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		if strings.Contains(body, "eth_sendRawTransaction") {
			forward(httptest.NewRecorder())
			panic(http.ErrAbortHandler)
		}
		forward(writer)
	})))
	round := f.publishRound(time.Second, "100")
	require.Error(t, r.Step(t.Context()))
	fault.Store(nil)
	r.step()
	f.mineBlock()
	require.Empty(t, r.settle())
	f.requireRelayed(round)
	require.EqualValues(t, 1, f.readNonce(r))
	require.EqualValues(t, 1, r.readMetric("transactions_total", "succeeded"))
}

func TestRelayerLeavesAFailingNode(t *testing.T) {
	for name, handle := range map[string]rpcFault{
		"errors": func(writer http.ResponseWriter, _ string, _ func(http.ResponseWriter)) {
			http.Error(writer, "unavailable", http.StatusServiceUnavailable)
		},
		"it discards transactions": func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
			if strings.Contains(body, "eth_sendRawTransaction") {
				_, _ = writer.Write([]byte(`{"jsonrpc": "2.0", "id": 1, "result": "0x"}`))
			} else {
				forward(writer)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			proxy, fault := f.startProxy()
			fault.Store(&handle)
			r := f.newRelayer(useNodes(proxy, f.node))
			for range 3 {
				f.publishRound(replaceAfter, "100")
				_ = r.Step(t.Context()) // The first node may fail it.
				f.mineBlock()
			}
			require.EqualValues(t, 1, f.readNonce(r))
			require.NotZero(t, f.readPrice(0).Estimate.Sign())
		})
	}
}

func TestTwoRelayersServeOneVerifier(t *testing.T) {
	f := newFixture(t)
	var relayers []*testRelayer
	for index := range 2 {
		relayers = append(relayers, f.newRelayer(func(options *relayer.Options) {
			options.Account, options.Policy.StoresKeys = anvil.GetAccount(index), true
		}))
	}
	f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	round := f.publishRound(time.Second, "100")
	for range 4 {
		relayers[0].step()
		relayers[1].step()
		f.mineBlock()
	}
	f.requireRelayed(round)
	require.Zero(t, f.readState().MissingKeyCount)
	sumMetric := func(name string, labelValues ...string) float64 {
		return relayers[0].readMetric(name, labelValues...) + relayers[1].readMetric(name, labelValues...)
	}
	require.EqualValues(t, 6, sumMetric("transactions_total", "sent"))
	require.EqualValues(t, 1, sumMetric("transactions_total", "handover", "succeeded"))
	require.EqualValues(t, 2, sumMetric("transactions_total", "update", "succeeded"))
	require.Less(t, min(relayers[0].readMetric("gas_used_total", "update"), relayers[1].readMetric("gas_used_total", "update")), 60_000.0)
}

func TestStandbySendsOnlyWhatThePrimaryLeavesUndone(t *testing.T) {
	f := newFixture(t)
	primary, standby := f.newRelayer(), f.newRelayer(func(options *relayer.Options) {
		options.Account, options.StandbyDelay = anvil.GetAccount(1), 10*time.Second
	})
	for _, price := range []string{"100", "110", "120"} {
		f.publishRound(9*time.Second, price)
		standby.step()
		primary.settle()
		standby.step()
	}
	f.publishRound(time.Second, "130")
	standby.step()
	f.publishRound(9*time.Second, "130")
	require.Empty(t, standby.settle())
	require.Zero(t, f.readNonce(standby))

	round := f.publishRound(time.Second, "130")
	require.Equal(t, []string{"update"}, standby.settle())
	f.requireRelayed(round)
}

func TestStandbySendsNothingWhileThePrimaryFollowsAMovingMarket(t *testing.T) {
	f := newFixture(t)
	primary, standby := f.newRelayer(), f.newRelayer(func(options *relayer.Options) {
		options.Account, options.StandbyDelay = anvil.GetAccount(1), 10*time.Second
	})
	for _, price := range []string{"100", "110", "120", "130", "140"} {
		f.publishRound(4*time.Second, price)
		standby.step()
		primary.settle()
	}
	require.Zero(t, standby.readMetric("transactions_total"))
}

func TestWaitingUpdateOfAnOutdatedPriceIsReplaced(t *testing.T) {
	for name, price := range map[string]string{"a spike has ended": "100", "the price has moved on": "50", "another process": "100"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			r := f.newRelayer()
			f.publishRound(time.Second, "100")
			r.settle()
			f.publishRound(time.Second, "70")
			r.step()
			if name == "another process" {
				r = f.newRelayer()
				r.step()
			}
			round := f.publishRound(replaceAfter, price)
			r.step()
			r.step() // A new process learns the waiting transaction's fees from a refusal.
			f.mineBlock()
			f.requireRelayed(round)
		})
	}
}
