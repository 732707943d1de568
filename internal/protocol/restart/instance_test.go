package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestBaseMustCoverTheEntriesOfAQuorum(t *testing.T) {
	f := newFixture(1)
	tip, notarized := f.getTipBallot(), f.newRoundBallot(f.partial, chain.Notarize, 0)
	instance := f.enterRestart(tip)
	instance.ReceiveEntry(1, tip.Claim)
	instance.ReceiveEntry(2, notarized.Claim)
	instance.ReceiveEntry(2, tip.Claim)
	instance.Freeze()
	require.Nil(t, instance.Agreement.Frozen(), "only the first entry of member 2 counts")

	require.NoError(t, instance.ReceiveProof(notarized.Prove()))
	instance.Freeze()
	require.Equal(t, notarized.BlockHash, instance.Agreement.Frozen().Hash)
	instance.Agreement.Nullify()
	require.False(t, instance.Agreement.CanNotarize(tip.BlockHash))
	require.False(t, instance.Agreement.CanNotarize(chain.Hash{1}))
	instance.ReceiveEntry(3, tip.Claim)
	require.True(t, instance.Agreement.CanNotarize(tip.BlockHash))
}

func TestBaseMustCoverTheOwnEntry(t *testing.T) {
	f := newFixture(1)
	tip := f.getTipBallot()
	instance := f.enterRestart(f.newRoundBallot(f.partial, chain.Finalize, 0))
	instance.AddBallot(tip)
	for member := 1; member < memberCount; member++ {
		instance.ReceiveEntry(member, tip.Claim)
	}
	instance.Freeze()
	instance.Agreement.Nullify()
	require.False(t, instance.Agreement.CanNotarize(tip.BlockHash))
}

func TestBallotIsLoggedBeforeFinalizeIsSent(t *testing.T) {
	f := newFixture(1)
	tip, notarized := f.getTipBallot(), f.newRoundBallot(f.partial, chain.Notarize, 0)
	instance := f.enterRestart(tip)
	instance.AddBallot(notarized)
	instance.ReceiveEntry(1, tip.Claim)
	instance.ReceiveEntry(2, tip.Claim)
	instance.Freeze()
	instance.Agreement.Notarize(notarized.BlockHash)
	instance.Agreement.ReceiveCertificate(1, f.certifyRestart(chain.Notarize, notarized))
	instance.Agreement.Advance()
	require.Equal(t, []any{chain.Notarize, f.newRestartBallot(chain.Notarize, notarized).Claim, chain.Finalize}, f.events)
}

func TestDecisionWaitsForItsBase(t *testing.T) {
	f := newFixture(1)
	notarized := f.newRoundBallot(f.partial, chain.Notarize, 0)
	instance := f.enterRestart(f.getTipBallot())
	require.Nil(t, instance.GetDecision())
	instance.Agreement.ReceiveCertificate(1, f.certifyRestart(chain.Finalize, notarized))
	require.Nil(t, instance.GetDecision())
	require.Error(t, instance.ReceiveProof(&wire.BallotProof{}))
	require.NoError(t, instance.ReceiveProof(notarized.Prove()))
	require.Equal(t, Rank{incarnation, chain.RestartHeight, LevelDecided}, instance.GetDecision().Rank)
}

func TestRoundOfTheRestartsNumberIsNoBase(t *testing.T) {
	for number, isBase := range map[uint64]bool{incarnation - 1: true, incarnation: false} {
		f := newFixture(1)
		f.builder.Tip = *f.Tip
		round, _ := f.builder.Extend(chaintest.Options{Round: number})
		instance, ballot := f.enterRestart(f.getTipBallot()), NewTipBallot(round, nil)
		instance.AddBallot(ballot)
		require.Equal(t, isBase, instance.GetBallot(ballot.BlockHash) != nil, "round %d", number)
	}
}

func TestBallotsOfOneHeaderKeepTheHighestRankTheCertificateAndTheTranscript(t *testing.T) {
	f := newFixture(1)
	complete, certified := f.newCompleteBallot(chain.Finalize), f.newRoundBallot(f.complete, chain.Finalize, 1)
	highest := f.newRestartBallot(chain.Notarize, f.newRoundBallot(f.complete, chain.Notarize, 1))
	ballots := []*Ballot{complete, certified, highest}
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}, {2, 0, 1}} {
		instance := f.enterRestart(f.getTipBallot())
		for _, index := range order {
			instance.AddBallot(ballots[index])
		}
		instance.AddBallot(f.getTipBallot())
		merged := instance.GetBallot(highest.BlockHash)
		require.Equal(t, highest.Claim, merged.Claim, "order %v", order)
		require.Equal(t, highest.Claim, instance.GetHighestBallot().Claim, "order %v", order)
		require.Same(t, certified.Base, merged.GetStorableBase(), "order %v", order)
		require.Same(t, f.transcript, merged.Transcript, "order %v", order)
	}

	instance := f.enterRestart(complete)
	instance.AddBallot(highest)
	require.False(t, instance.GetBallot(highest.BlockHash).IsCertified)
}

// Two reveals of 16,000 pairs fill one proof.
func TestLargeCompleteBlockIsProvenInParts(t *testing.T) {
	f := newFixture(16_000)
	complete := f.newCompleteBallot(chain.Finalize)
	holder, requester := f.enterRestart(complete), f.enterRestart(f.getTipBallot())
	requestProof := func() *wire.BallotProof { return holder.AnswerRequest(requester.NewRequest(complete.BlockHash)) }

	first := requestProof()
	require.ErrorIs(t, requester.ReceiveProof(first), ErrIncomplete)
	require.ErrorContains(t, requester.ReceiveProof(first), "adds none")
	require.NoError(t, requester.ReceiveProof(requestProof()))
	require.Equal(t, complete.Claim, requester.GetHighestBallot().Claim)
}

func TestRequestNamesOnlyTheRevealsAfterTheTip(t *testing.T) {
	f := newFixture(1)
	instance := f.enterRestart(f.getTipBallot())
	instance.AddReveals([]*pool.Entry{{Member: 2, Reveal: f.transcript.Reveals[2]}})
	require.Equal(t, []byte{0b0100}, instance.NewRequest(chain.Hash{}).GetHeldReveals())
	*f.Tip = f.builder.Tip
	require.Equal(t, []byte{0}, instance.NewRequest(chain.Hash{}).GetHeldReveals())
}

func TestRequestIsAnsweredOnlyForAHeldBallot(t *testing.T) {
	f := newFixture(1)
	instance := f.enterRestart(f.getTipBallot())
	require.Nil(t, instance.AnswerRequest(instance.NewRequest(chain.Hash{1})))
	require.NoError(t, instance.ReceiveProof(instance.AnswerRequest(instance.NewRequest(f.getTipBallot().BlockHash))))
}
