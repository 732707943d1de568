package contract_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

func encodeProvePriceAfter(update *evm.Update, timeMs int64, limits contract.Limits) []byte {
	return contract.Verifier.EncodeCall("provePriceAfter", []byte(update.Data), big.NewInt(int64(update.PairIDs[0])), big.NewInt(timeMs),
		limits)
}

// replaceResults makes round certify results that no aggregation needs to produce.
func (f *fixture) replaceResults(round *chain.Round, results []chain.Result) {
	committee := f.getCommittee(round)
	round.Results, round.Header.ResultsRoot = results, chain.NewResultTree(chain.FormatVersion, committee, results).Root()
	round.Certificate = f.builder.Certify(&round.Header, chain.Finalize, len(committee.Members))
}

func TestEveryCodeDecodesAsInPackageChain(t *testing.T) {
	for _, text := range []string{"1e-18", "1.0000001e-18", "1.7e-17", "0.00002417", "1", "9.9999999", "104321.57", "5.8823529e16",
		"1e18"} {
		f := newFixture(t, 4, 256)
		round, results := f.addRound(chaintest.Options{}), make([]chain.Result, 256)
		for code := range results {
			bounds := chain.Bounds{Lower: chain.Distance(code), Upper: chain.Distance(255 - code), Age: chain.Age(code)}
			results[code] = chain.Result{Estimate: must(chain.ParsePrice(text)), Bounds: bounds, Reason: chain.TooUncertain}
		}
		f.replaceResults(round, results)
		require.NoError(t, f.submitUpdate(round, f.builder.Tip.Committee.Pairs...))
		for _, pair := range f.builder.Tip.Committee.Pairs {
			f.requireStored(round, pair)
		}
	}
}

func TestAnySelectionOfPairsIsStored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 4, rapid.IntRange(1, 70).Draw(t, "pair count"))
		pairs := f.builder.Tip.Committee.Pairs
		round, results := f.addRound(chaintest.Options{}), make([]chain.Result, len(pairs))
		for index := range results {
			codes := rapid.SliceOfN(rapid.Byte(), 3, 3).Draw(t, "bounds")
			results[index] = chain.Result{Estimate: chain.Price(rapid.Uint32Range(1, uint32(chain.MaxPrice)).Draw(t, "estimate")),
				Bounds: chain.Bounds{Lower: chain.Distance(codes[0]), Upper: chain.Distance(codes[1]), Age: chain.Age(codes[2])}}
		}
		f.replaceResults(round, results)
		selection := rapid.SliceOfN(rapid.SampledFrom(pairs), 1, len(pairs)).Draw(t, "pairs")
		require.NoError(t, f.submitUpdate(round, selection...))
		for _, pair := range selection {
			f.requireStored(round, pair)
		}
	})
}

func TestStoredRoundsOnlyIncrease(t *testing.T) {
	f := newFixture(t, 4, 8)
	older, newer := f.addPricedRound("100"), f.addPricedRound("101")
	// Both rounds are ahead of the block, so that its timestamp cannot order them.
	f.Time -= 5
	require.NoError(t, f.submitUpdate(newer))
	f.Time += 10
	receipt := f.Send(f.verifier, f.encodeUpdate(older).Calldata)
	require.NoError(t, receipt.Err)
	require.Less(t, receipt.GasUsed, uint64(60_000), "an update without a newer result needs no pairing")
	f.requirePrice("101")

	require.NoError(t, f.submitUpdate(older, "BTC-USD", "T4-USD"), "a newer update of another group must not block this one")
	f.requirePrice("101")
	f.requireStored(older, "T4-USD")
	require.Equal(t, newer.Header.Round, f.readState().Round)
}

func TestNewerRoundOfTheSameSecondIsStored(t *testing.T) {
	builder := chaintest.NewBuilder(4, 8, genesisTimeMs)
	builder.Tip.Genesis.PeriodMs = 500
	builder.Tip = builder.Tip.Genesis.Tip()
	f := newFixtureWithRules(t, builder, evmtest.Osaka)
	older, newer := f.addPricedRound("100"), f.addPricedRound("101")
	require.Equal(t, older.Header.TimestampMs/1000, newer.Header.TimestampMs/1000)
	require.NoError(t, f.submitUpdate(older, "BTC-USD", "T4-USD"))
	for _, pair := range []string{"BTC-USD", "T4-USD"} {
		require.NoError(t, f.submitUpdate(newer, pair))
		require.NoError(t, f.submitUpdate(older, pair))
		f.requireStored(newer, pair)
	}
}

func TestOldAndFutureRoundsAreRefused(t *testing.T) {
	f := newFixture(t, 4, 1)
	round := f.addRound(chaintest.Options{Round: 1000})
	roundTime := f.Time
	f.Time = roundTime + 61
	requireRevert(t, "StaleUpdate", f.submitUpdate(round))
	f.Time = roundTime + 60
	require.NoError(t, f.clone(t).submitUpdate(round))

	// The limit is one period, the clock skew and the lag of a block.
	f.Time = roundTime - 32
	requireRevert(t, "FutureRound", f.submitUpdate(round))
	f.Time = roundTime - 31
	require.NoError(t, f.submitUpdate(round))
}

func TestAgeCountsFromTheEarlierOfTimestampAndSampleTime(t *testing.T) {
	for _, offsetMs := range []int64{-4500, 4500} {
		f := newFixture(t, 4, 1)
		round := f.addRound(chaintest.Options{Round: 100})
		round.Header.TimestampMs += offsetMs
		f.replaceResults(round, round.Results)
		require.NoError(t, f.submitUpdate(round))
		require.Equal(t, (genesisTimeMs+100_000+min(offsetMs, 0))/1000, f.readStoredPrice(0).Time.Int64())
	}
}

func TestNoPriceReplacesAPriceUntilTheNextOne(t *testing.T) {
	f := newFixture(t, 4, 1)
	earlier := f.addPricedRound("100")
	require.NoError(t, f.submitUpdate(earlier))
	require.NoError(t, f.submitUpdate(f.addPricedRound("")))
	require.NoError(t, f.submitUpdate(earlier))
	requireRevert(t, "NoPrice", f.send(encodeGetPrice(0, noLimits)))
	require.NoError(t, f.submitUpdate(f.addPricedRound("90")))
	f.requirePrice("90")
}

func TestPairsBeyondTheListHaveNoPrice(t *testing.T) {
	f := newFixture(t, 4, 1)
	require.NoError(t, f.submitUpdate(f.addPricedRound("100")))
	for _, id := range []*big.Int{big.NewInt(1), big.NewInt(4), big.NewInt(1 << 18), new(big.Int).Lsh(big.NewInt(1), 255)} {
		requireRevert(t, "NoPrice", f.send(contract.Verifier.EncodeCall("getPrice", id, noLimits)))
	}
}

func TestOneTransactionSeesOnePrice(t *testing.T) {
	base := newFixture(t, 4, 8)
	require.NoError(t, base.submitUpdate(base.addPricedRound("100")))
	second, third := base.addPricedRound("101"), base.addPricedRound("102")
	for name, test := range map[string]struct {
		maxAge uint32
		// An empty price is a revert.
		expectedPrices [3]string
	}{
		"the stored price is usable": {2, [...]string{"100", "100", "100"}},
		"the stored price is stale":  {1, [...]string{"", "101", "101"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := base.clone(t)
			read := batchCall{f.verifier, encodeGetPrice(0, contract.Limits{ToleranceBps: 50, MaxAge: test.maxAge})}
			outcomes := f.runBatch(t, read, batchCall{f.verifier, f.encodeUpdate(second).Calldata},
				read, batchCall{f.verifier, f.encodeUpdate(third, "BTC-USD", "T4-USD").Calldata}, read)
			for index, expected := range test.expectedPrices {
				require.Equal(t, expected != "", outcomes[2*index].Success)
				if expected != "" {
					require.Equal(t, scaleText(expected), decodePrice(outcomes[2*index].Output).Estimate.String())
				}
			}
			f.requirePrice("101")
			f.requireStored(third, "T4-USD")
		})
	}
}

func TestProvePriceReturnsTheProvenPrice(t *testing.T) {
	f := newFixture(t, 4, 8)
	older, newer := f.addPricedRound("100"), f.addPricedRound("101")
	for _, round := range []*chain.Round{newer, older} {
		receipt := f.Send(f.verifier, contract.Verifier.EncodeCall("provePrice", []byte(f.encodeUpdate(round).Data), new(big.Int),
			defaultLimits))
		require.NoError(t, receipt.Err)
		require.Equal(t, scaleText("101"), decodePrice(receipt.Output).Estimate.String())
	}
	requireRevert(t, "NoPrice", f.send(contract.Verifier.EncodeCall("provePrice", []byte(f.encodeUpdate(newer).Data), big.NewInt(4),
		noLimits)))
}

func TestManualsConsumerValuesCollateralAtTheUpperBound(t *testing.T) {
	f, margin := newFixture(t, 4, 1), evmtest.LoadFixture(t, "Margin")
	address, price := f.Deploy(margin.EncodeDeployment(f.verifier, new(big.Int))).Address, must(chain.ParsePrice("100"))
	update := f.encodeUpdate(f.addRound(chaintest.Options{Price: func(int, int) chain.Price { return price },
		Bounds: func(int, int) chain.Bounds { return chain.Bounds{Upper: 150} }}))
	for debt, expected := range map[int64]byte{102: 0, 103: 1} {
		receipt := f.Clone().Send(address, margin.EncodeCall("isLiquidatable", []byte(update.Data), big.NewInt(1), big.NewInt(debt)))
		require.NoError(t, receipt.Err)
		require.Equal(t, expected, receipt.Output[31])
	}
}

func TestProvePriceAfterAcceptsExactlyOneRound(t *testing.T) {
	f := newFixture(t, 4, 8)
	rounds := []*chain.Round{f.addPricedRound("100"), f.addRound(chaintest.Options{Round: 9}), f.addPricedRound("102")}
	require.NoError(t, f.submitUpdate(f.addRound(chaintest.Options{Round: day})))
	for timeMs, expectedIndex := range map[int64]int{1001: 0, 2000: 0, 2001: 1, 9000: 1, 9001: 2} {
		for index, round := range rounds {
			receipt := f.Send(f.verifier, encodeProvePriceAfter(f.encodeUpdate(round, "T5-USD"), genesisTimeMs+timeMs, defaultLimits))
			if index != expectedIndex {
				requireRevert(t, "NotFirstRound", receipt.Err)
				continue
			}
			require.NoError(t, receipt.Err)
			require.Equal(t, contract.ScalePrice(round.Results[5].Estimate), decodePrice(receipt.Output).Estimate)
		}
	}

	update := f.encodeUpdate(rounds[1])
	requireRevert(t, "StalePrice", f.send(encodeProvePriceAfter(update, genesisTimeMs+2999, contract.Limits{ToleranceBps: 50, MaxAge: 6})))
	require.NoError(t, f.send(encodeProvePriceAfter(update, genesisTimeMs+3000, contract.Limits{ToleranceBps: 50, MaxAge: 6})))
	update.PairIDs[0] = 4
	requireRevert(t, "PairNotInUpdate", f.send(encodeProvePriceAfter(update, update.TimestampMs, noLimits)))
}
