package contract_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

type roundVector struct {
	Name        string
	Index       int
	Header      chain.Header
	Certificate chain.Certificate
	Results     []struct {
		Price, Low, High chain.Price
		CountedWeight    uint64 `json:"counted_weight"`
		Estimate         chain.Price
		Bounds           chain.Bounds
		Reason           chain.Reason
		LastPricedRound  uint64 `json:"last_priced_round"`
	}
}

func (v *roundVector) toRound() *chain.Round {
	round := &chain.Round{Header: v.Header, Certificate: v.Certificate}
	for _, result := range v.Results {
		round.Results = append(round.Results, chain.Result(result))
	}
	return round
}

type vectorFile struct {
	Genesis       *chain.Genesis
	Committees    []struct{ Document *chain.Committee }
	Rounds        []roundVector
	InvalidRounds []roundVector `json:"invalid_rounds"`
}

// loadVectors returns the vectors, and a verifier that trusts their genesis committee.
func loadVectors(t *testing.T) (*vectorFile, *fixture) {
	vectors := new(vectorFile)
	require.NoError(t, json.Unmarshal(must(os.ReadFile(evmtest.GetRepositoryPath("chain/testdata/vectors-2.json"))), vectors))
	builder := &chaintest.Builder{Tip: vectors.Genesis.Tip(), Committees: map[chain.Hash]*chain.Committee{}}
	for _, committee := range vectors.Committees {
		builder.Committees[committee.Document.Hash()] = committee.Document
	}
	f := &fixture{Machine: evmtest.NewMachine(evmtest.Osaka), t: t, builder: builder}
	for index := range vectors.Rounds {
		f.rounds = append(f.rounds, vectors.Rounds[index].toRound())
	}
	f.Time = uint64(vectors.Genesis.GenesisTimeMs / 1000)
	checkpoint := vectors.Genesis.Header()
	checkpoint.FormatVersion, checkpoint.TimestampMs = chain.FormatVersion, vectors.Genesis.GenesisTimeMs
	f.deployVerifier(&chain.Round{Header: *checkpoint})
	return vectors, f
}

// encodeUncheckedUpdate returns the call of updatePrices for all pairs, also of a round that evm.NewUpdate refuses.
func encodeUncheckedUpdate(t *testing.T, round *chain.Round, committee *chain.Committee) []byte {
	accepted := *round
	accepted.Certificate.Kind = chain.Finalize
	accepted.Results = append(slices.Clone(round.Results), make([]chain.Result, len(committee.Pairs)-len(round.Results))...)
	update := must(evm.NewUpdate(&accepted, committee, committee.Pairs, withKeys))
	certificate := must(evm.EncodeCertificate(&round.Header, &round.Certificate, committee, withKeys))
	require.Equal(t, len(certificate), copy(update.Data[len(round.Header.AppendSummary(nil))+4:], certificate))
	return contract.Verifier.EncodeCall("updatePrices", []byte(update.Data))
}

// replayVectors submits the first count valid rounds, and checks their results.
func (f *fixture) replayVectors(count int) {
	for index, round := range f.rounds[:count] {
		f.Time = uint64(round.Header.TimestampMs / 1000)
		if round.Header.FollowsRestart() {
			require.NoError(f.t, f.send(f.encodeHistory(round, f.rounds[index-1])))
		}
		require.NoError(f.t, f.submitUpdate(round, f.getCommittee(round).Pairs...))
		for _, pair := range f.getCommittee(round).Pairs {
			f.requireStored(round, pair)
		}
		if round.Header.IsHandover() {
			require.NoError(f.t, f.submitHandover(round))
		}
	}
}

func TestValidRoundVectors(t *testing.T) {
	_, f := loadVectors(t)
	f.replayVectors(len(f.rounds))
	require.True(t, f.readState().IsHeader(&f.rounds[len(f.rounds)-1].Header))
}

func TestInvalidRoundVectors(t *testing.T) {
	// A quorum has signed these, and only another header shows that they are invalid. That must stop the verifier.
	const fork = "a fork"
	// The frontier is not part of an update, so the result is the valid round's.
	const unchanged = "unchanged"
	expectedOutcomes := map[string]string{
		"signers of exactly two thirds": "NoQuorum", "notarization of view 1": "NotFinal", "nullify certificate": "NotFinal",
		"notarization with an uncounted sealed member": "NotFinal", "changed certificate kind": "InvalidSignature",
		"changed certificate view": "InvalidSignature", "listed signer did not sign": "InvalidSignature",
		"identity signature": "InvalidSignature", "signers with a padding bit": "InvalidSigners",
		"signers with an extra byte": "InvalidKey",
		"changed timestamp":          "InvalidSignature", "changed price": "InvalidProof", "changed lower bound": "InvalidProof",
		"changed evidence age": "InvalidProof", "changed reason": "InvalidProof", "changed last priced round": "InvalidProof",
		"changed frontier": unchanged, "incarnation of no later restart": "WrongIncarnation", "missing result": "InvalidProof",
		"other format version": "InvalidSignature", "other network": "InvalidSignature", "other parent": fork, "other previous round": fork,
		"repeated round": fork, "skipped height": fork, "retired committee after the handover": "InvalidProof",
	}
	vectors, base := loadVectors(t)
	require.Len(t, vectors.InvalidRounds, len(expectedOutcomes))
	for _, vector := range vectors.InvalidRounds {
		t.Run(vector.Name, func(t *testing.T) {
			f, round := base.clone(t), vector.toRound()
			valid := f.rounds[vector.Index]
			f.replayVectors(vector.Index)
			f.Time = uint64(valid.Header.TimestampMs / 1000)
			calldata := encodeUncheckedUpdate(t, round, f.getCommittee(round))
			switch expected := expectedOutcomes[vector.Name]; expected {
			case fork:
				require.NoError(t, f.submitFork(round, valid, nil))
				f.requireStopped(contract.Forked)
			case unchanged:
				require.Equal(t, encodeUncheckedUpdate(t, valid, f.getCommittee(valid)), calldata)
			default:
				requireRevert(t, expected, f.send(calldata))
			}
		})
	}
}
