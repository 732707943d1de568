package contract_test

import (
	"context"
	"errors"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

const (
	genesisTimeMs = 1_800_000_000_000
	maxUpdateAge  = time.Minute
	day           = 24 * 60 * 60
)

var (
	withKeys      = evm.Options{IncludeKeys: true}
	defaultLimits = contract.Limits{ToleranceBps: 50, MaxAge: 120, MaxEvidenceAge: 240}
	noLimits      = contract.Limits{ToleranceBps: math.MaxUint32, MaxAge: math.MaxUint32, MaxEvidenceAge: math.MaxUint32}
)

// fixture is a generated chain with 1 s rounds, and a verifier whose clock follows the newest round.
type fixture struct {
	*evmtest.Machine
	t        require.TestingT
	builder  *chaintest.Builder
	rounds   []*chain.Round
	verifier common.Address
}

// newFixture deploys a verifier that trusts round 1.
func newFixture(t require.TestingT, memberCount, pairCount int) *fixture {
	return newFixtureWithRules(t, chaintest.NewBuilder(memberCount, pairCount, genesisTimeMs), evmtest.Osaka)
}

func newFixtureWithRules(t require.TestingT, builder *chaintest.Builder, rules evmtest.Rules) *fixture {
	f := &fixture{Machine: evmtest.NewMachine(rules), t: t, builder: builder}
	f.deployVerifier(f.addRound(chaintest.Options{}))
	return f
}

// clone returns a fixture whose chain and verifier continue independently.
func (f *fixture) clone(t require.TestingT) *fixture {
	builder := *f.builder
	return &fixture{f.Clone(), t, &builder, f.rounds[:len(f.rounds):len(f.rounds)], f.verifier}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fixture) deployVerifier(checkpoint *chain.Round) evmtest.Receipt {
	next := f.builder.Committees[checkpoint.Header.NextCommitteeHash]
	receipt := f.Deploy(must(contract.EncodeVerifierDeployment(f.builder.Tip.Genesis, &checkpoint.Header, next, maxUpdateAge)))
	require.NoError(f.t, receipt.Err)
	f.verifier = receipt.Address
	return receipt
}

func (f *fixture) addRound(options chaintest.Options) *chain.Round {
	round, _ := f.builder.Extend(options)
	f.rounds, f.Time = append(f.rounds, round), max(f.Time, uint64(round.Header.TimestampMs/1000))
	return round
}

// addPricedRound adds a round in which every pair has the given price, or none if that is empty.
func (f *fixture) addPricedRound(text string) *chain.Round {
	price := chain.NoPrice
	if text != "" {
		price = must(chain.ParsePrice(text))
	}
	return f.addRound(chaintest.Options{Price: func(int, int) chain.Price { return price }})
}

// addHandover adds rounds until next is active, and returns the last one.
func (f *fixture) addHandover(next *chain.Committee) *chain.Round {
	for {
		if round := f.addRound(chaintest.Options{Approve: next}); round.Header.IsHandover() {
			return round
		}
	}
}

// newSuccessor returns a committee of the same size and pairs, from the member firstID on.
func (f *fixture) newSuccessor(firstID int) *chain.Committee {
	current := f.builder.Tip.Committee
	return f.builder.NewCommittee(firstID, len(current.Members), current.Pairs)
}

func (f *fixture) getCommittee(round *chain.Round) *chain.Committee {
	return f.builder.Committees[round.Header.CommitteeHash]
}

func (f *fixture) getSignedHeader(round *chain.Round) contract.SignedHeader {
	return contract.SignedHeader{CertifiedHeader: new(chain.NewCertifiedHeader(round)), Committee: f.getCommittee(round)}
}

// encodeUpdate proves the given pairs, or BTC-USD.
func (f *fixture) encodeUpdate(round *chain.Round, pairs ...string) *evm.Update {
	if len(pairs) == 0 {
		pairs = []string{"BTC-USD"}
	}
	return must(evm.NewUpdate(round, f.getCommittee(round), pairs, withKeys))
}

func (f *fixture) send(calldata []byte) error { return f.Send(f.verifier, calldata).Err }

func (f *fixture) submitUpdate(round *chain.Round, pairs ...string) error {
	return f.send(f.encodeUpdate(round, pairs...).Calldata)
}

func (f *fixture) encodeHandover(round *chain.Round, options evm.Options) []byte {
	header := f.getSignedHeader(round)
	header.HasStoredKeys = !options.IncludeKeys
	return must(contract.EncodeHandover(header, f.builder.Committees[round.Header.NextCommitteeHash]))
}

func (f *fixture) submitHandover(round *chain.Round) error {
	return f.send(f.encodeHandover(round, withKeys))
}

// proveHistory returns the proof of the leaf at index under later, a round of f.
func (f *fixture) proveHistory(later *chain.Round, index uint64) *chain.HistoryProof {
	size := later.Header.HistorySize()
	if index >= size {
		return nil
	}
	var window chain.HistoryWindow
	for _, child := range f.rounds[1 : size+1] {
		window.Leaves = append(window.Leaves, child.Header.ParentLeaf())
	}
	return new(must(window.Prove(size, index)))
}

func (f *fixture) encodeHistory(round, ancestor *chain.Round) []byte {
	return f.encodeAncestry(contract.SubmitHistory, round, ancestor)
}

func (f *fixture) encodeAncestry(method contract.AncestryMethod, round, ancestor *chain.Round) []byte {
	return must(method.Encode(f.getSignedHeader(round), &ancestor.Header, f.proveHistory(round, ancestor.Header.HistorySize())))
}

func (f *fixture) submitFork(a, b *chain.Round, proof *chain.HistoryProof) error {
	return f.send(must(contract.EncodeFork(f.getSignedHeader(a), f.getSignedHeader(b), proof)))
}

// storeKeys stores all keys of the builder's committee, and returns the gas.
func (f *fixture) storeKeys() (gas uint64) {
	for state := f.readState(); state.MissingKeyCount > 0; state = f.readState() {
		receipt := f.Send(f.verifier, must(contract.EncodeStoreKeys(f.builder.Committees[state.CommitteeHash], state.MissingKeyCount)))
		require.NoError(f.t, receipt.Err)
		gas += receipt.GasUsed
	}
	return gas
}

func (f *fixture) readState() *contract.State {
	return must(contract.Reader(f.Call).ReadState(context.Background(), f.verifier))
}

func (f *fixture) readStoredPrice(pairID int) contract.Price {
	return must(contract.Reader(f.Call).ReadStoredPrices(context.Background(), f.verifier, uint16(pairID)))[0].Price
}

func encodeGetPrice(pairID int, limits contract.Limits) []byte {
	return contract.Verifier.EncodeCall("getPrice", big.NewInt(int64(pairID)), limits)
}

// decodePrice decodes the output of any function that returns a Price.
func decodePrice(output []byte) contract.Price {
	var outputs struct{ Price contract.Price }
	if err := contract.Verifier.ABI.UnpackIntoInterface(&outputs, "getPrice", output); err != nil {
		panic(err)
	}
	return outputs.Price
}

// requirePrice checks that getPrice returns the estimate for BTC-USD.
func (f *fixture) requirePrice(expected string) {
	receipt := f.Clone().Send(f.verifier, encodeGetPrice(0, defaultLimits))
	require.NoError(f.t, receipt.Err)
	require.Equal(f.t, scaleText(expected), decodePrice(receipt.Output).Estimate.String())
}

func scaleText(price string) string {
	return contract.ScalePrice(must(chain.ParsePrice(price))).String()
}

// requireStored checks that the verifier holds the result of pair in round.
func (f *fixture) requireStored(round *chain.Round, pair string) {
	committee := f.getCommittee(round)
	result, stored := round.Results[committee.FindPair(pair)], f.readStoredPrice(committee.FindPairID(pair))
	require.Equal(f.t, contract.ScalePrice(result.Estimate).String(), stored.Estimate.String(), "estimate of %s", pair)
	require.Equal(f.t, contract.ScalePrice(result.LowerBound()).String(), stored.LowerBound.String(), "lower bound of %s", pair)
	require.Equal(f.t, contract.ScalePrice(result.UpperBound()).String(), stored.UpperBound.String(), "upper bound of %s", pair)
	require.Equal(f.t, round.Header.TimestampMs/1000, stored.Time.Int64(), "time of %s", pair)
	if age, isKnown := result.EvidenceAge(); isKnown {
		require.Equal(f.t, int64(age/time.Second), stored.EvidenceAge.Int64(), "evidence age of %s", pair)
	} else if result.Estimate != chain.NoPrice {
		require.False(f.t, stored.EvidenceAge.IsUint64(), "evidence age of %s", pair)
	}
}

// requireStopped checks that the verifier serves no read and accepts no update.
func (f *fixture) requireStopped(expected contract.Status) {
	require.Equal(f.t, expected, f.readState().Status)
	requireRevert(f.t, "Stopped", f.send(encodeGetPrice(0, noLimits)))
	requireRevert(f.t, "Stopped", f.submitUpdate(f.rounds[len(f.rounds)-1]))
}

func requireRevert(t require.TestingT, expectedName string, err error) {
	if helper, ok := t.(testing.TB); ok {
		helper.Helper()
	}
	revert, isRevert := errors.AsType[*contract.RevertError](err)
	require.True(t, isRevert, "expected a revert with %s, got %v", expectedName, err)
	require.Equal(t, expectedName, revert.Name, "%v", err)
}

type batchCall struct {
	Target common.Address
	Data   []byte
}

type batchOutcome struct {
	Success bool
	Output  []byte
}

// runBatch makes the calls in one transaction.
func (f *fixture) runBatch(t testing.TB, calls ...batchCall) (outcomes []batchOutcome) {
	batch := evmtest.LoadFixture(t, "Batch")
	receipt := f.Send(f.Deploy(batch.EncodeDeployment()).Address, batch.EncodeCall("run", calls))
	require.NoError(t, receipt.Err)
	require.NoError(t, batch.ABI.UnpackIntoInterface(&outcomes, "run", receipt.Output))
	return outcomes
}
