package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
)

func (f *fixture) newEndorsementMessage(height uint64, block byte) []byte {
	return restart.NewEndorsement(chain.Hash{block}).Message(f.getScope(), height)
}

func TestRestartedSignerEndorsesOneBlockOfAHeightThatItHasForgotten(t *testing.T) {
	f := newFixture(t)
	require.NotZero(t, f.takeOver().SignShare(f.newVoteMessage(2, chain.Notarize, 1)))
	endorsement, rival := f.newEndorsementMessage(2, 1), f.newEndorsementMessage(2, 2)
	for height := uint64(4); height <= 6; height += 2 {
		f.restart(func() {})
		session := f.takeOver()
		require.Equal(t, memberKey.SignShare(endorsement), session.SignShare(endorsement))
		require.Zero(t, session.SignShare(rival))
		require.NotZero(t, session.SignShare(f.newVoteMessage(height, chain.Notarize, 1)), "the refusal must end no session")
	}
	f.restart(func() {})
	session := f.takeOver()
	require.Zero(t, session.SignShare(rival))

	require.Zero(t, session.SignShare(chain.Vote{Kind: chain.Nullify, View: restart.EndorsementView}.Message(f.getScope(), 8)))
	require.ErrorContains(t, session.Err(), "only endorsements")
}

func TestSignerRefusesTheEndorsementsThatItHasDropped(t *testing.T) {
	f := newFixture(t)
	session := f.takeOver()
	for index := range uint64(maxEndorsementCount + 1) {
		require.NotZero(t, session.SignShare(f.newEndorsementMessage(2*index+2, 1)))
	}
	f.restart(func() {})
	session = f.takeOver()
	require.Zero(t, session.SignShare(f.newEndorsementMessage(2, 2)))
	require.NotZero(t, session.SignShare(f.newEndorsementMessage(4, 1)))
	require.NoError(t, session.Err())
}
