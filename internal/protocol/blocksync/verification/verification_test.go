package verification

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func newChain(builder *chaintest.Builder) Chain {
	getCommittee := func(hash chain.Hash) *chain.Committee { return builder.Committees[hash] }
	return Chain{Tip: builder.Tip, Verifier: chain.StandardVerifier{}, GetCommittee: getCommittee}
}

func newResponse(round *chain.Round, transcript *chain.Transcript) *wire.SyncResponse {
	return &wire.SyncResponse{Rounds: []*wire.SyncedRound{{Round: round.Encode(), Transcript: transcript.Encode()}}}
}

func TestSyncedRoundKeepsOnlyItsOwnTranscript(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	known := newChain(builder)
	round, transcript := builder.Extend(chaintest.Options{})
	result, err := known.VerifyResponse(newResponse(round, transcript), 2)
	require.NoError(t, err)
	require.NotNil(t, result.Rounds[0].Transcript)
	transcript.Reveals[0].Prices[0]++
	result, err = known.VerifyResponse(newResponse(round, transcript), 2)
	require.NoError(t, err)
	require.Nil(t, result.Rounds[0].Transcript)
}

func TestContradictingRoundIsAForkOnlyWithAValidCertificate(t *testing.T) {
	builder := chaintest.NewBuilder(4, 1, 1000)
	branch := *builder
	own, _ := builder.Extend(chaintest.Options{})
	for _, number := range []uint64{2, 3} {
		other, transcript := branch.Extend(chaintest.Options{Round: number})
		result, _ := newChain(builder).VerifyResponse(newResponse(other, transcript), other.Header.Height)
		require.Equal(t, Result{Fork: other}, result)
		other.Certificate = own.Certificate
		result, err := newChain(builder).VerifyResponse(newResponse(other, transcript), other.Header.Height)
		require.ErrorIs(t, err, chain.ErrInvalidSignature)
		require.Zero(t, result)
	}
}

func TestRefusalOfOneHeaderDiscardsTheWholeResponse(t *testing.T) {
	errRefused := errors.New("refused")
	f := newJumpFixture(t)
	accepted, err := f.verify()
	require.NoError(t, err)
	for _, refused := range []*chain.Header{&accepted.Rounds[0].Round.Header, &accepted.Jump.Handovers[0].Header, {}} {
		f.known.CheckHeader = func(header *chain.Header) error {
			if header.Hash() == refused.Hash() {
				return errRefused
			}
			return nil
		}
		result, err := f.verify()
		require.Equal(t, refused.Height != 0, errors.Is(err, errRefused))
		require.Equal(t, refused.Height != 0, result.Jump == nil)
	}
}
