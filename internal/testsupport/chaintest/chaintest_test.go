package chaintest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestBuiltRoundsVerifyAcrossHandover(t *testing.T) {
	builder := NewBuilder(7, 5, 1000)
	successor := builder.NewCommittee(3, 6, NewPairs(3))
	for range 6 {
		tip := builder.Tip
		options := Options{}
		if tip.Header.Round == 0 {
			options.Approve = successor
		}
		round, transcript := builder.Extend(options)
		require.NoError(t, round.Verify(tip.Header.NetworkID, tip.Committee))
		require.NoError(t, tip.Audit(round, transcript))
		decoded, err := chain.DecodeRound(round.Encode())
		require.NoError(t, err)
		require.Equal(t, round, decoded)
	}
	require.Equal(t, successor.Hash(), builder.Tip.Header.CommitteeHash)
}
