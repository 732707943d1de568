package relayer_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/relay/internal/anvil"
	"github.com/pico-markets/oracle/relay/internal/ethnode"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

const poolFeeLimit = 200 * params.GWei

// dialect holds one client's texts.
type dialect struct{ known, nonceUsed, replacement, lowFee, unknownBlock string }

var dialects = []dialect{
	{"already known", "nonce too low", "replacement transaction underpriced", "transaction gas price below minimum", "header not found"},
	{"Known transaction", "Nonce too low", "Replacement transaction underpriced", "Gas price below configured minimum gas price",
		"Block not found"},
	{"AlreadyKnown", "OldNonce", "ReplacementNotAllowed", "FeeTooLowToCompete", "Block could not be found"},
}

// poolNode has the faults of one node of a pool.
type poolNode struct {
	dialect
	// refusal answers every transaction, unless it is empty.
	refusal string
	// minTip is in wei, and maxGas bounds a transaction unless it is 0.
	minTip int64
	maxGas uint64
	// With isLagging, every third request reaches a backend that is one block behind.
	isDown, isLagging, losesReplies bool
	requestCount                    int
}

// pool models the transaction pool that several nodes share, with go-ethereum's rules. anvil only executes its blocks.
type pool struct {
	f     *fixture
	mutex sync.Mutex
	nodes []*poolNode
	// A block includes pending if its effective tip reaches marketTip, which the nodes suggest, unless isFull. Fees are in wei.
	baseFee, marketTip int64
	isFull             bool
	pending, included  *types.Transaction
	maxFeeCap          int64
}

func (f *fixture) startPool(nodeCount int) (*pool, func(*relayer.Options)) {
	p := &pool{f: f, baseFee: params.GWei, marketTip: params.GWei}
	var nodes []*ethnode.Node
	for index := range nodeCount {
		proxy, fault := f.startProxy()
		node := &poolNode{dialect: dialects[index]}
		fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
			if reply := p.handleRequest(node, body); reply != "" {
				_, _ = fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": 1, %s}`, reply)
			} else {
				forward(writer)
			}
		})))
		p.nodes, nodes = append(p.nodes, node), append(nodes, proxy)
	}
	return p, func(options *relayer.Options) { options.Nodes, options.MaxFee = nodes, big.NewInt(poolFeeLimit) }
}

func formatRPCError(message string) string {
	return fmt.Sprintf(`"error": {"code": -32000, "message": %q}`, message)
}

// handleRequest returns the result or error field of the reply, or "" for that of anvil.
func (p *pool) handleRequest(node *poolNode, body string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var request struct {
		Method string
		Params []json.RawMessage
	}
	if node.requestCount++; node.isDown || json.Unmarshal([]byte(body), &request) != nil {
		panic(http.ErrAbortHandler)
	}
	switch request.Method {
	case "eth_maxPriorityFeePerGas":
		return fmt.Sprintf(`"result": "%#x"`, p.marketTip)
	case "eth_sendRawTransaction":
		transaction := new(types.Transaction)
		if err := transaction.UnmarshalBinary(hexutil.MustDecode(strings.Trim(string(request.Params[0]), `"`))); err != nil {
			return formatRPCError(err.Error())
		}
		p.maxFeeCap = max(p.maxFeeCap, transaction.GasFeeCap().Int64())
		if refusal := p.findRefusal(node, transaction); refusal != "" {
			return formatRPCError(refusal)
		}
		if p.pending = transaction; node.losesReplies {
			panic(http.ErrAbortHandler)
		}
		return fmt.Sprintf(`"result": %q`, transaction.Hash())
	case "eth_call", "eth_getBalance", "eth_getTransactionCount":
		if node.isLagging && node.requestCount%3 == 0 {
			return formatRPCError(node.unknownBlock)
		}
	}
	return ""
}

func (p *pool) findRefusal(node *poolNode, transaction *types.Transaction) string {
	ctx, account := p.f.t.Context(), anvil.GetAccount(0).Address
	isRaised := func(fee, old *big.Int) bool { return 10*fee.Int64() >= 11*old.Int64() && fee.Cmp(old) > 0 }
	switch old := p.pending; {
	case node.refusal != "":
		return node.refusal
	case node.maxGas != 0 && transaction.Gas() > node.maxGas:
		return "tx fee exceeds the configured cap"
	case old != nil && old.Hash() == transaction.Hash():
		return node.known
	case transaction.Nonce() < must(p.f.node.NonceAt(ctx, account, nil)):
		return node.nonceUsed
	case transaction.GasTipCap().Int64() < node.minTip:
		return node.lowFee
	case transaction.Cost().Cmp(must(p.f.node.BalanceAt(ctx, account, nil))) > 0:
		return "insufficient funds for gas * price + value"
	case old != nil && (!isRaised(transaction.GasTipCap(), old.GasTipCap()) || !isRaised(transaction.GasFeeCap(), old.GasFeeCap())):
		return node.replacement
	}
	return ""
}

func (p *pool) change(apply func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	apply()
}

func (p *pool) mineBlock() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.f.callAnvil("anvil_setNextBlockBaseFeePerGas", (*hexutil.Big)(big.NewInt(p.baseFee)))
	if pending := p.pending; pending != nil && !p.isFull &&
		min(pending.GasTipCap().Int64(), pending.GasFeeCap().Int64()-p.baseFee) >= p.marketTip {
		require.NoError(p.f.t, p.f.node.SendTransaction(p.f.t.Context(), pending))
		p.pending, p.included = nil, pending
	}
	p.f.mineBlock()
}

// runBlock publishes a round whose price is due, and mines a block after two steps. It returns the age of the stored price.
func (p *pool) runBlock(r *testRelayer) time.Duration {
	round := p.f.publishRound(replaceAfter, fmt.Sprint(100+p.f.network.Tip.Header.Round))
	for range 2 {
		_ = r.Step(p.f.t.Context()) // A fault may fail it.
	}
	p.mineBlock()
	return time.UnixMilli(round.Header.TimestampMs).Sub(time.Unix(p.f.readPrice(0).Time.Int64(), 0))
}

func (p *pool) requireCurrentPrice(r *testRelayer, maxBlockCount int) {
	p.f.t.Helper()
	for blockCount := 1; p.runBlock(r) >= time.Second; blockCount++ {
		require.Less(p.f.t, blockCount, maxBlockCount, "%s", &r.log)
	}
}

func TestFeesAtHalfTheLimitLeaveRoomForAReplacement(t *testing.T) {
	f := newFixture(t)
	p, usePool := f.startPool(1)
	r := f.newRelayer(usePool)
	p.change(func() { p.baseFee, p.isFull = 100*params.GWei, true })
	p.mineBlock()
	p.runBlock(r)
	p.change(func() { p.marketTip, p.isFull = 3*params.GWei, false })
	p.requireCurrentPrice(r, 1)
}

func TestRefusingNodeRaisesNoFeeAtAnother(t *testing.T) {
	f := newFixture(t)
	p, usePool := f.startPool(2)
	p.change(func() { p.nodes[0].refusal = "transaction underpriced" })
	p.requireCurrentPrice(f.newRelayer(usePool), 1)
	require.Equal(t, p.marketTip, p.included.GasTipCap().Int64())
}

func TestLowFeeIsRaisedForEveryClient(t *testing.T) {
	f := newFixture(t)
	p, usePool := f.startPool(1)
	r := f.newRelayer(usePool)
	for _, dialect := range dialects {
		p.change(func() { *p.nodes[0] = poolNode{dialect: dialect, minTip: 1.5 * params.GWei, isLagging: true} })
		p.requireCurrentPrice(r, 2)
	}
}

func TestFeesThatOutgrowTheBalanceReturnToTheMarkets(t *testing.T) {
	f := newFixture(t)
	p, usePool := f.startPool(1)
	r := f.newRelayer(usePool)
	f.callAnvil("anvil_setBalance", r.Account.Address, (*hexutil.Big)(big.NewInt(params.Ether/500)))
	p.change(func() { p.isFull = true })
	for range 15 {
		p.runBlock(r)
	}
	p.change(func() { p.isFull, p.pending = false, nil })
	p.requireCurrentPrice(r, 1)
	require.Equal(t, p.marketTip, p.included.GasTipCap().Int64())
}

func TestRefusedTransactionBlocksNoSmallerUpdate(t *testing.T) {
	f := newFixtureWithPairs(t, 400)
	p, usePool := f.startPool(1)
	r := f.newRelayer(usePool, func(options *relayer.Options) { options.Policy.StoresKeys = true })
	p.change(func() { p.nodes[0].maxGas = 350_000 })
	for range 3 {
		p.requireCurrentPrice(r, 1)
	}
	require.NotZero(t, f.readState().MissingKeyCount)

	p.change(func() { p.nodes[0].maxGas = 1_500_000 })
	r = f.newRelayer(usePool, func(options *relayer.Options) { options.Policy.Pairs = f.network.Tip.Committee.Pairs })
	p.requireCurrentPrice(r, 5) // BTC-USD is in the least overdue of 100 groups.
}

func TestLowerHeadOfALoadBalancerIsNoForeignTransaction(t *testing.T) {
	f := newFixture(t)
	proxy, fault := f.startProxy()
	r := f.newRelayer(useNodes(proxy))
	oldHead := must(json.Marshal(must(f.node.HeaderByNumber(t.Context(), nil))))
	f.publishRound(time.Second, "100")
	r.settle()
	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		if strings.Contains(body, "eth_getBlockByNumber") && strings.Contains(body, "latest") {
			_, _ = fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": 1, "result": %s}`, oldHead)
		} else {
			forward(writer)
		}
	})))
	round := f.publishRound(time.Second, "110")
	r.step()
	fault.Store(nil)
	f.mineBlock()
	r.step()
	f.requireRelayed(round)
	require.Zero(t, r.readMetric("transactions_total", "displaced"))
}

// TestPricesSurviveRandomFaultsOfThePool keeps one of three nodes usable. After each fault, a block must store the newest round.
func TestPricesSurviveRandomFaultsOfThePool(t *testing.T) {
	const faultCount, maxBlockCount = 8, 12
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			p, usePool := f.startPool(len(dialects))
			storeKeys := func(options *relayer.Options) { options.Policy.StoresKeys = true }
			r := f.newRelayer(usePool, storeKeys)
			for range faultCount {
				p.change(func() { p.drawFaults(random) })
				for range random.IntN(4) {
					p.runBlock(r)
				}
				switch random.IntN(4) {
				case 0:
					r = f.newRelayer(usePool, storeKeys)
				case 1:
					p.change(func() { p.pending = nil })
				}
				p.change(func() { p.isFull, p.marketTip = false, (1+random.Int64N(3))*params.GWei })
				p.requireCurrentPrice(r, maxBlockCount)
			}
			require.LessOrEqual(t, p.maxFeeCap, int64(poolFeeLimit))
		})
	}
}

func (p *pool) drawFaults(random *rand.Rand) {
	p.baseFee, p.isFull = []int64{1, 20, 100, 120}[random.IntN(4)]*params.GWei, random.IntN(2) == 0
	usableIndex := random.IntN(len(p.nodes))
	for index, node := range p.nodes {
		*node = poolNode{dialect: node.dialect, isLagging: random.IntN(2) == 0, maxGas: uint64(random.IntN(2)) * 350_000,
			minTip: random.Int64N(2) * (1.5 * params.GWei)}
		if index != usableIndex {
			node.refusal = []string{"", node.lowFee, node.replacement, "address already reserved", "txpool is full"}[random.IntN(5)]
			node.isDown, node.losesReplies = random.IntN(4) == 0, random.IntN(2) == 0
		}
	}
}
