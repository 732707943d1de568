package contract_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

func (f *fixture) deployAdapter(pair string, decimals uint8, limits contract.Limits, sequencer contract.Sequencer) evmtest.Receipt {
	proof := must(evm.NewPairProof(f.builder.Tip.Committee, pair))
	receipt := f.Deploy(contract.EncodeAdapterDeployment(f.verifier, proof, decimals, limits, sequencer))
	require.NoError(f.t, receipt.Err)
	return receipt
}

// requireAdapterRevert checks every function that returns a price.
func (f *fixture) requireAdapterRevert(expectedName string, adapter common.Address) {
	for _, calldata := range [][]byte{contract.Adapter.EncodeCall("latestRoundData"), contract.Adapter.EncodeCall("latestAnswer"),
		contract.Adapter.EncodeCall("getRoundData", f.readStoredPrice(0).Time)} {
		requireRevert(f.t, expectedName, f.Send(adapter, calldata).Err)
	}
}

func TestAdapterServesThePrice(t *testing.T) {
	f := newFixture(t, 4, 9)
	adapter, reader := f.deployAdapter("t6/usd", 8, defaultLimits, contract.Sequencer{}).Address, contract.Reader(f.Call)
	require.Equal(t, &contract.AdapterSettings{Verifier: f.verifier, Pair: "T6-USD", PairID: 6, Decimals: 8, Limits: defaultLimits},
		must(reader.ReadAdapterSettings(t.Context(), adapter)))
	f.requireAdapterRevert("NoPrice", adapter)

	price := must(chain.ParsePrice("104321.57"))
	require.NoError(t, f.submitUpdate(f.addRound(chaintest.Options{Price: func(_, pair int) chain.Price {
		return price + chain.Price(pair)
	}}), "T6-USD"))
	roundTime, answer := new(big.Int).SetUint64(f.Time), big.NewInt(104321_63000000)
	f.Time += 5
	expected := contract.RoundData{RoundID: roundTime, Answer: answer, StartedAt: roundTime, UpdatedAt: roundTime,
		AnsweredInRound: roundTime}
	require.Equal(t, expected, must(reader.ReadRoundData(t.Context(), adapter)))
	require.Equal(t, answer, new(big.Int).SetBytes(f.Send(adapter, contract.Adapter.EncodeCall("latestAnswer")).Output))
	require.Equal(t, f.Send(adapter, contract.Adapter.EncodeCall("latestRoundData")).Output,
		f.Send(adapter, contract.Adapter.EncodeCall("getRoundData", roundTime)).Output)
	requireRevert(t, "RoundNotStored", f.Send(adapter, contract.Adapter.EncodeCall("getRoundData", big.NewInt(roundTime.Int64()-1))).Err)
}

func TestAdapterRevertsOutsideItsLimits(t *testing.T) {
	base := newFixture(t, 4, 1)
	adapter := base.deployAdapter("BTC-USD", 18, contract.Limits{ToleranceBps: 120, MaxAge: 30, MaxEvidenceAge: 10}, contract.Sequencer{})
	for name, test := range map[string]struct {
		bounds        chain.Bounds
		age           uint64
		expectedError string
	}{
		"at every limit, although the price is not firm": {chain.Bounds{Lower: 110, Upper: 110, Age: 10}, 30, ""},
		"old round":            {chain.Bounds{}, 31, "StalePrice"},
		"wide lower bound":     {chain.Bounds{Lower: 111}, 0, "TooUncertain"},
		"wide upper bound":     {chain.Bounds{Upper: 111}, 0, "TooUncertain"},
		"missing bound":        {chain.Bounds{Upper: chain.Unbounded}, 0, "TooUncertain"},
		"old evidence":         {chain.Bounds{Age: 11}, 0, "StaleEvidence"},
		"unknown evidence age": {chain.Bounds{Age: chain.UnknownAge}, 0, "StaleEvidence"},
	} {
		t.Run(name, func(t *testing.T) {
			f := base.clone(t)
			price := must(chain.ParsePrice("100"))
			round := f.addRound(chaintest.Options{Price: func(int, int) chain.Price { return price },
				Bounds: func(int, int) chain.Bounds { return test.bounds }})
			require.Equal(t, test.bounds, round.Results[0].Bounds)
			require.NoError(t, f.submitUpdate(round))
			f.Time += test.age
			if test.expectedError != "" {
				f.requireAdapterRevert(test.expectedError, adapter.Address)
				return
			}
			require.False(t, round.Results[0].IsPriced())
			require.Equal(t, "100000000000000000000", must(contract.Reader(f.Call).ReadRoundData(t.Context(),
				adapter.Address)).Answer.String())
		})
	}
}

func TestTinyPricesKeepTheirPrecision(t *testing.T) {
	for _, test := range []struct {
		price    string
		decimals uint8
		// An empty answer is a revert.
		expectedAnswer string
	}{
		{"0.0000000012345678", 18, "1234567800"},
		{"0.0000000012345678", 8, ""},
		{"0.00012345678", 8, "12345"},
		{"0.000012345678", 8, ""},
		{"1.2345678e-18", 18, ""},
		{"1.2345678e-18", 25, "12345678"},
		{"1e18", 36, "1000000000000000000000000000000000000000000000000000000"},
	} {
		f := newFixture(t, 4, 1)
		adapter := f.deployAdapter("BTC-USD", test.decimals, defaultLimits, contract.Sequencer{}).Address
		require.NoError(t, f.submitUpdate(f.addPricedRound(test.price)))
		if test.expectedAnswer == "" {
			f.requireAdapterRevert("PrecisionLoss", adapter)
		} else {
			require.Equal(t, test.expectedAnswer, must(contract.Reader(f.Call).ReadRoundData(t.Context(), adapter)).Answer.String())
		}
	}
}

func TestAdapterNeverReportsAFutureTime(t *testing.T) {
	f := newFixture(t, 4, 1)
	adapter := f.deployAdapter("BTC-USD", 18, defaultLimits, contract.Sequencer{}).Address
	round := f.addRound(chaintest.Options{Round: 20})
	f.Time -= 12
	require.NoError(t, f.submitUpdate(round))
	require.Equal(t, f.Time, must(contract.Reader(f.Call).ReadRoundData(t.Context(), adapter)).UpdatedAt.Uint64())
}

func TestAdapterWaitsForTheSequencersGracePeriod(t *testing.T) {
	f, feed := newFixture(t, 4, 1), evmtest.LoadFixture(t, "UptimeFeed")
	feedAddress := f.Deploy(feed.EncodeDeployment()).Address
	adapter := f.deployAdapter("BTC-USD", 18, defaultLimits, contract.Sequencer{UptimeFeed: feedAddress, GracePeriod: 60}).Address
	require.NoError(t, f.submitUpdate(f.addPricedRound("1")))
	f.requireAdapterRevert("SequencerUnavailable", adapter)

	require.NoError(t, f.Send(feedAddress, feed.EncodeCall("setState", big.NewInt(1), big.NewInt(1))).Err)
	f.requireAdapterRevert("SequencerUnavailable", adapter)
	require.NoError(t, f.Send(feedAddress, feed.EncodeCall("setState", new(big.Int), new(big.Int).SetUint64(f.Time))).Err)
	f.Time += 59
	f.requireAdapterRevert("SequencerUnavailable", adapter)
	f.Time++
	require.Equal(t, "1000000000000000000", must(contract.Reader(f.Call).ReadRoundData(t.Context(), adapter)).Answer.String())
}

func TestAdapterRefusesAWrongPairOrTooManyDecimals(t *testing.T) {
	f := newFixture(t, 4, 9)
	deploy := func(proof evm.PairProof, decimals uint8) error {
		return f.Deploy(contract.EncodeAdapterDeployment(f.verifier, proof, decimals, defaultLimits, contract.Sequencer{})).Err
	}
	for _, pair := range f.builder.Tip.Committee.Pairs {
		proof := must(evm.NewPairProof(f.builder.Tip.Committee, pair))
		require.NoError(t, deploy(proof, 36))
		requireRevert(t, "TooManyDecimals", deploy(proof, 37))
		requireRevert(t, "InvalidProof", deploy(evm.PairProof{Pair: "ETH-USD", PairID: proof.PairID, Path: proof.Path}, 18))
		wrappedID := big.NewInt(1<<16 + int64(proof.PairID))
		requireRevert(t, "InvalidProof", f.send(contract.Verifier.EncodeCall("verifyPair", pair, wrappedID, proof.Path)))
		for id := range uint16(20) {
			if id != proof.PairID {
				requireRevert(t, "InvalidProof", deploy(evm.PairProof{Pair: pair, PairID: id, Path: proof.Path}, 18))
			}
		}
	}
}
