package absence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestAThirdWaivesAMemberAndAQuorumMakesItAbsent(t *testing.T) {
	tally := NewTally(chaintest.NewBuilder(6, 1, 1000).Tip.Committee)
	for sender, expected := range []struct{ waived, absent byte }{{0, 0}, {1, 0}, {1, 0}, {1, 0}, {1, 1}} {
		// A repeated notice adds no weight.
		for range 2 {
			require.True(t, tally.Add(sender, chain.Bitmap{1}))
		}
		require.Equal(t, chain.Bitmap{expected.waived}, tally.Waived, "after sender %d", sender)
		require.Equal(t, chain.Bitmap{expected.absent}, tally.Absent, "after sender %d", sender)
	}
}

func TestNoticesOfOneSenderAccumulate(t *testing.T) {
	tally := NewTally(chaintest.NewBuilder(6, 1, 1000).Tip.Committee)
	for _, notice := range []chain.Bitmap{{0b01}, {0b10}, {0b01}} {
		require.True(t, tally.Add(3, notice))
	}
	require.Equal(t, chain.Bitmap{0b11}, tally.GetNotice(3))
	require.Equal(t, chain.Bitmap{0b11}, tally.Listed)
	require.Zero(t, tally.Waived.Count())
}

func TestMalformedNoticeIsRefused(t *testing.T) {
	tally := NewTally(chaintest.NewBuilder(6, 1, 1000).Tip.Committee)
	for _, notice := range []chain.Bitmap{nil, {0b1000000}, {1, 0}} {
		require.False(t, tally.Add(0, notice))
	}
	require.Zero(t, tally.GetNotice(0).Count())
}
