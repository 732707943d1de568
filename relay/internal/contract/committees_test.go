package contract_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

func TestHandoverRetiresTheCommittee(t *testing.T) {
	f := newFixture(t, 4, 6)
	retired := f.clone(t)
	handover := f.addHandover(f.builder.NewCommittee(10, 7, []string{"NEW-USD", "T5-USD", "BTC-USD"}))
	require.NoError(t, f.submitUpdate(f.rounds[1], "T1-USD"))
	first := f.addRound(chaintest.Options{})
	require.Error(t, f.submitUpdate(first))
	requireRevert(t, "NotHandover", f.submitHandover(f.rounds[1]))
	other := f.builder.NewCommittee(20, 7, []string{"BTC-USD"})
	requireRevert(t, "WrongCommittee", f.send(must(contract.EncodeHandover(f.getSignedHeader(handover), other))))

	require.NoError(t, f.submitHandover(handover))
	require.Equal(t, handover.Header.NextCommitteeHash, f.readState().CommitteeHash)
	require.Error(t, f.submitHandover(handover))
	require.Error(t, f.submitUpdate(retired.addRound(chaintest.Options{Round: first.Header.Round})))
	require.Error(t, f.submitUpdate(f.rounds[2]))

	require.NoError(t, f.submitUpdate(first, "NEW-USD", "T1-USD"))
	for _, pair := range f.builder.Tip.Committee.Pairs {
		f.requireStored(first, pair)
	}
	requireRevert(t, "NoPrice", f.send(encodeGetPrice(1, noLimits)))
	require.Equal(t, contract.Active, f.readState().Status)
}

func TestRetiredKeysSignNothingAfterAHandoverOfTheSameMembers(t *testing.T) {
	f := newFixture(t, 4, 1)
	retired := f.clone(t)
	require.NoError(t, f.submitHandover(f.addHandover(f.newSuccessor(0))))
	requireRevert(t, "InvalidSignature", f.submitUpdate(retired.addRound(chaintest.Options{Round: 10})))
}

func TestUpdateWithTheLastRoundEndsTheTerm(t *testing.T) {
	f := newFixture(t, 4, 1)
	retired := f.clone(t)
	handover := f.addHandover(f.newSuccessor(10))
	require.NoError(t, f.submitUpdate(handover))
	f.requireStored(handover, "BTC-USD")
	requireRevert(t, "TermEnded", f.submitUpdate(retired.addRound(chaintest.Options{Round: handover.Header.Round + 1})))
	require.NoError(t, f.submitHandover(handover))
	require.NoError(t, f.submitUpdate(f.addPricedRound("5")))
	f.requirePrice("5")
}

func TestLastRoundOfATermIsStoredAfterItsHandover(t *testing.T) {
	f := newFixture(t, 4, 8)
	rival := f.clone(t).addHandover(f.newSuccessor(20))
	handover := f.addHandover(f.newSuccessor(10))
	require.NoError(t, f.submitHandover(handover))
	require.Error(t, f.submitUpdate(rival))
	require.NoError(t, f.send(encodeProvePriceAfter(f.encodeUpdate(handover), handover.Header.TimestampMs, noLimits)))
	require.NoError(t, f.submitUpdate(handover))
	f.requireStored(handover, "BTC-USD")

	f.deployVerifier(handover)
	require.NoError(t, f.submitUpdate(handover))
	f.requireStored(handover, "BTC-USD")
	f.Time += 61
	requireRevert(t, "StaleUpdate", f.submitUpdate(handover, "T4-USD"))
}

func TestKeySumWithTheOtherSignIsRefused(t *testing.T) {
	f := newFixture(t, 4, 1)
	handover := f.addHandover(f.newSuccessor(10))
	next := f.builder.Tip.Committee
	negated := *next
	negated.BLSKeySum[0] ^= 0x20
	summaryLength := len(next.AppendSummary(nil))
	committee := slices.Concat(must(evm.EncodeCommittee(next))[:summaryLength], must(evm.EncodeCommittee(&negated))[summaryLength:])
	certificate := must(evm.EncodeCertificate(&handover.Header, &handover.Certificate, f.getCommittee(handover), withKeys))
	requireRevert(t, "InvalidKey", f.send(contract.Verifier.EncodeCall("submitHandover", evm.EncodeHeader(&handover.Header), certificate,
		committee)))
}

func TestStoredKeysReplaceThoseOfTheCertificate(t *testing.T) {
	for _, memberCount := range []int{4, 120, 121, 300} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			f := newFixture(t, memberCount, 1)
			round, committee := f.addRound(chaintest.Options{}), f.builder.Tip.Committee
			encodeUpdate := func() []byte { return must(evm.NewUpdate(round, committee, committee.Pairs, evm.Options{})).Calldata }
			keys := must(contract.EncodeStoreKeys(committee, memberCount))
			if memberCount > 120 {
				requireRevert(t, "InvalidProof", f.send(must(contract.EncodeStoreKeys(committee, 120))))
				require.NoError(t, f.send(keys))
			}
			requireRevert(t, "KeysNotStored", f.send(encodeUpdate()))
			f.storeKeys()
			requireRevert(t, "KeysAlreadyStored", f.send(keys))

			require.NoError(t, f.clone(t).send(encodeUpdate()))
			random := rand.New(rand.NewPCG(1, 1))
			for range 5 {
				round.Certificate = certifyAtRandom(committee, &round.Header, 2*memberCount/3+1, random)
				require.NoError(t, f.clone(t).send(encodeUpdate()))
			}
			round.Certificate = certifyAtRandom(committee, &round.Header, 2*memberCount/3, random)
			requireRevert(t, "NoQuorum", f.send(encodeUpdate()))
		})
	}
}

// A failed creation leaves its caller a 64th of the gas, which is enough to store the zero address.
func TestStoreKeysWithTooLittleGasKeepsTheCommittee(t *testing.T) {
	f := newFixture(t, 120, 1)
	f.GasLimit = 4_000_000
	requireRevert(t, "TableCreationFailed", f.send(must(contract.EncodeStoreKeys(f.builder.Tip.Committee, 120))))
}

func TestQuorumIsWeighted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		builder := chaintest.NewBuilder(rapid.IntRange(7, 18).Draw(t, "member count"), 1, genesisTimeMs)
		document, scale := builder.Tip.Committee.CommitteeDocument, rapid.SampledFrom([]uint64{1, 1 << 46}).Draw(t, "scale")
		var signers []int
		for index := range document.Members {
			document.Members[index].Weight = scale * rapid.Uint64Range(2, 5).Draw(t, "weight")
			if index == 0 || rapid.IntRange(0, 2).Draw(t, "signs") > 0 {
				signers = append(signers, index)
			}
		}
		committee, genesis := must(chain.NewCommittee(document)), builder.Tip.Genesis
		genesis.Committee, builder.Committees[committee.Hash()] = committee, committee
		builder.Tip = genesis.Tip()

		f := newFixtureWithRules(t, builder, evmtest.Osaka)
		options := evm.Options{IncludeKeys: rapid.Bool().Draw(t, "include keys")}
		if !options.IncludeKeys {
			f.storeKeys()
		}
		round := f.addRound(chaintest.Options{})
		round.Certificate = certifyWith(committee, &round.Header, signers)
		err := f.send(must(evm.NewUpdate(round, committee, committee.Pairs, options)).Calldata)
		if committee.IsQuorum(committee.SumWeights(round.Certificate.Signers)) {
			require.NoError(t, err)
		} else {
			requireRevert(t, "NoQuorum", err)
		}
	})
}

func TestVerifierExpiresAfter14DaysWithoutARound(t *testing.T) {
	f := newFixture(t, 4, 1)
	require.NoError(t, f.submitUpdate(f.addRound(chaintest.Options{Round: 13 * day})))
	lastRound := f.rounds[1]
	f.Time += 14 * day
	require.NoError(t, f.send(encodeGetPrice(0, noLimits)))

	handover := f.addHandover(f.newSuccessor(10))
	f.Time++
	f.requireStopped(contract.Expired)
	requireRevert(t, "Stopped", f.submitHandover(handover))
	requireRevert(t, "Stopped", f.send(f.encodeHistory(handover, lastRound)))
	requireRevert(t, "Stopped", f.Deploy(must(contract.EncodeVerifierDeployment(f.builder.Tip.Genesis, &lastRound.Header,
		f.getCommittee(lastRound), maxUpdateAge))).Err)
}

func TestOldHeaderDoesNotRenewTheTrustPeriod(t *testing.T) {
	f := newFixture(t, 4, 1)
	update := f.encodeUpdate(f.addRound(chaintest.Options{}))
	f.Time += 13 * day
	requireRevert(t, "StaleUpdate", f.send(encodeProvePriceAfter(update, update.TimestampMs, noLimits)))
	require.NoError(t, f.submitHandover(f.addHandover(f.newSuccessor(10))))
	f.Time += day + 10
	f.requireStopped(contract.Expired)
}

func TestUpgradedNetworkIsVerifiableAfterItsFirstHandover(t *testing.T) {
	f := &fixture{Machine: evmtest.NewMachine(evmtest.Osaka), t: t, builder: chaintest.NewFormat1Builder(4, 5, genesisTimeMs)}
	for _, isFormat1 := range []bool{true, false} {
		f.builder.IsFormat1 = isFormat1
		round := f.addRound(chaintest.Options{})
		_, err := contract.EncodeVerifierDeployment(f.builder.Tip.Genesis, &round.Header, f.builder.Tip.Committee, maxUpdateAge)
		require.ErrorIs(t, err, evm.ErrFormat1)
	}
	f.deployVerifier(f.addHandover(f.newSuccessor(0)))
	require.NoError(t, f.submitUpdate(f.addPricedRound("7")))
	f.requirePrice("7")
}
