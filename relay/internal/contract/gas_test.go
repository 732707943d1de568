package contract_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

const (
	gasMemberCount, gasPairCount = 120, 400
	// selectionCount random selections of pairs are averaged, because their number of groups varies.
	selectionCount = 20
)

// gasRow is one line of the table. A target of 0 is none.
type gasRow struct {
	name        string
	target, gas uint64
}

// TestGasTable prints the cost of whole transactions, and checks the targets for a certificate of all members.
func TestGasTable(t *testing.T) {
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(writer, "Thousands of gas, %d members, %d pairs\tTarget\t", gasMemberCount, gasPairCount)
	var columns [][]gasRow
	for _, rules := range []evmtest.Rules{evmtest.Osaka, evmtest.Amsterdam} {
		for _, signerCount := range []int{gasMemberCount, gasMemberCount - 3, 2*gasMemberCount/3 + 1} {
			fmt.Fprintf(writer, "%s, %d sign\t", rules, signerCount)
			rows := measureGas(t, rules, signerCount)
			columns = append(columns, rows)
			for _, row := range rows {
				if rules == evmtest.Osaka && signerCount == gasMemberCount && row.target != 0 && row.gas > row.target {
					t.Errorf("%s with %d signers costs %d gas, the target is %d", row.name, signerCount, row.gas, row.target)
				}
			}
		}
	}
	for index, row := range columns[0] {
		fmt.Fprintf(writer, "\n%s\t%s\t", row.name, formatThousands(row.target))
		for _, rows := range columns {
			fmt.Fprintf(writer, "%s\t", formatThousands(rows[index].gas))
		}
	}
	fmt.Fprintln(writer)
	require.NoError(t, writer.Flush())
}

func formatThousands(gas uint64) string {
	if gas == 0 {
		return ""
	}
	return fmt.Sprint((gas + 500) / 1000)
}

// measureGas uses storage slots that hold an earlier price, and bounds without zero bytes, which would be cheaper.
func measureGas(t *testing.T, rules evmtest.Rules, signerCount int) (rows []gasRow) {
	f := newFixtureWithRules(t, chaintest.NewBuilder(gasMemberCount, gasPairCount, genesisTimeMs), rules)
	random, committee := rand.New(rand.NewPCG(1, 2)), f.builder.Tip.Committee
	certify := func(round *chain.Round) *chain.Round {
		round.Certificate = certifyAtRandom(committee, &round.Header, signerCount, random)
		return round
	}
	measure := func(f *fixture, calldata []byte) uint64 {
		receipt := f.Clone().Send(f.verifier, calldata)
		require.NoError(t, receipt.Err)
		return receipt.GasUsed
	}
	options := chaintest.Options{Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 12, Upper: 14, Age: 2} }}
	empty := f.clone(t)
	require.NoError(t, f.submitUpdate(f.addRound(options), committee.Pairs...))
	round := certify(f.addRound(options))
	withoutKeys := f.clone(t)
	storeKeysGas := f.storeKeys()
	empty.storeKeys()
	empty.Time = f.Time

	measureUpdates := func(f *fixture, pairCount int, options evm.Options) (gas uint64) {
		random := rand.New(rand.NewPCG(3, uint64(pairCount)))
		for range selectionCount {
			var pairs []string
			for _, index := range random.Perm(gasPairCount)[:pairCount] {
				pairs = append(pairs, committee.Pairs[index])
			}
			gas += measure(f, must(evm.NewUpdate(round, committee, pairs, options)).Calldata)
		}
		return gas / selectionCount
	}
	update := must(evm.NewUpdate(round, committee, committee.Pairs[:1], evm.Options{}))
	rows = []gasRow{
		{"1 pair", 180_000, measureUpdates(f, 1, evm.Options{})},
		{"10 pairs", 244_000, measureUpdates(f, 10, evm.Options{})},
		{"100 pairs", 594_000, measureUpdates(f, 100, evm.Options{})},
		{"400 pairs", 0, measureUpdates(f, gasPairCount, evm.Options{})},
		{"1 pair, for the first time", 0, measureUpdates(empty, 1, evm.Options{})},
		{"1 pair, without stored keys", 0, measureUpdates(withoutKeys, 1, withKeys)},
		{"provePrice", 0, measure(f, contract.Verifier.EncodeCall("provePrice", []byte(update.Data), new(big.Int), defaultLimits))},
		{"provePriceAfter", 0, measure(f, encodeProvePriceAfter(update, update.TimestampMs, defaultLimits))},
	}
	require.NoError(t, f.send(update.Calldata))
	adapter := f.deployAdapter("BTC-USD", 18, defaultLimits, contract.Sequencer{})
	read := f.Send(adapter.Address, contract.Adapter.EncodeCall("latestRoundData"))
	require.NoError(t, read.Err)
	rows = append(rows, gasRow{"An update that another has preceded", 0, measure(f, update.Calldata)},
		gasRow{"latestRoundData", 0, read.GasUsed})

	handover := certify(f.addHandover(f.newSuccessor(1)))
	withoutKeys.Time = f.Time
	return append(rows,
		gasRow{"A handover", 350_000, measure(f, f.encodeHandover(handover, evm.Options{}))},
		gasRow{"A handover, without stored keys", 0, measure(withoutKeys, f.encodeHandover(handover, withKeys))},
		gasRow{"Storing a committee's keys", 0, storeKeysGas},
		gasRow{"Deploying an adapter", 0, adapter.GasUsed},
		gasRow{"Deploying the verifier", 0, f.deployVerifier(handover).GasUsed})
}

// certifyAtRandom signs header with random members of a committee that has the test keys from 0 on.
func certifyAtRandom(committee *chain.Committee, header *chain.Header, signerCount int, random *rand.Rand) chain.Certificate {
	return certifyWith(committee, header, random.Perm(len(committee.Members))[:signerCount])
}

func certifyWith(committee *chain.Committee, header *chain.Header, signers []int) chain.Certificate {
	certificate := chain.Certificate{Kind: chain.Finalize, Signers: chain.NewBitmap(len(committee.Members))}
	message := chain.Vote{Kind: chain.Finalize, BlockHash: header.Hash()}.Message(header.Scope(), header.Height)
	var shares []chain.Share
	for _, index := range signers {
		certificate.Signers.Set(index)
		shares = append(shares, chaintest.NewKey(index).SignShare(message))
	}
	certificate.Signature, _ = chain.StandardVerifier{}.Aggregate(shares...)
	return certificate
}
