package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestOnlyACrowdedOutRoundLengthensTheGraceAndNotForever(t *testing.T) {
	committee := chaintest.NewBuilder(4, 1, 1000).Tip.Committee
	var history ExclusionHistory
	// observeRound returns the extra grace of member 2.
	observeRound := func(height uint64, sealed, suspected, pricing byte) time.Duration {
		transcript := new(chain.Transcript)
		for member := range (chain.Bitmap{sealed}).All() {
			reveal := &chain.Reveal{Member: member, Report: chain.NewExactReport([]chain.Price{chain.NoPrice})}
			if (chain.Bitmap{pricing}).Has(member) {
				reveal.Prices[0] = 1
			}
			transcript.Reveals = append(transcript.Reveals, reveal)
		}
		header := chain.Header{Height: height, Sealed: chain.Bitmap{sealed}, Suspected: chain.Bitmap{suspected}}
		history.ObserveRound(&chain.Round{Header: header}, committee, func() *chain.Transcript { return transcript })
		return history.GetExtraGrace(time.Minute, committee, chain.Bitmap{0b0100})
	}
	getUnsealedGrace := func() time.Duration { return history.GetExtraGrace(time.Minute, committee, chain.Bitmap{0b1000}) }

	require.Zero(t, observeRound(2, 0b0111, 0b0001, 0b0111), "the round has prices")
	require.Zero(t, observeRound(4, 0b0111, 0, 0), "the market is closed")
	require.Zero(t, observeRound(4, 0b0111, 0b0001, 0), "the market is closed, and a member is suspected")
	require.Zero(t, observeRound(6, 0b1111, 0b0011, 0b1100), "nobody was unsealed")
	require.Zero(t, observeRound(8, 0b0011, 0b1100, 0b0011), "the members committed for different rounds")
	require.Equal(t, time.Second, observeRound(10, 0b0111, 0b0001, 0b0110))
	require.Equal(t, time.Minute/8, getUnsealedGrace())
	require.Equal(t, 4*time.Second, observeRound(12, 0b0111, 0b0001, 0b0110))
	require.Equal(t, time.Minute/4, getUnsealedGrace())
	require.Zero(t, observeRound(12+ExclusionHeights, 0b1111, 0, 0b1111))
	require.Zero(t, getUnsealedGrace())
	require.Equal(t, time.Second, observeRound(14+ExclusionHeights, 0b0110, 0b0001, 0b0110), "member 0 committed for another round")
}

// Faulty members can make one member fetch a round without its transcript. It must wait as long as the others.
func TestExclusionIsNoticedWithoutTheTranscript(t *testing.T) {
	committee := chaintest.NewBuilder(4, 1, 1000).Tip.Committee
	header := chain.Header{Height: 2, Sealed: chain.Bitmap{0b0111}, Suspected: chain.Bitmap{0b0001}}
	for price, expectedCount := range map[chain.Price]int{chain.NoPrice: 1, 1: 0} {
		var history ExclusionHistory
		round := &chain.Round{Header: header, Results: []chain.Result{{Price: price}}}
		history.ObserveRound(round, committee, func() *chain.Transcript { return nil })
		require.Len(t, history, expectedCount)
	}
}

func TestExclusionsOfAMemberOutlastAHandover(t *testing.T) {
	committee := chaintest.NewBuilder(4, 1, 1000).Tip.Committee
	next := chaintest.NewBuilder(7, 1, 1000).Tip.Committee
	header := chain.Header{Height: 2, Sealed: chain.Bitmap{0b0111}, Suspected: chain.Bitmap{0b0001}}
	var history ExclusionHistory
	history.ObserveRound(&chain.Round{Header: header, Results: []chain.Result{{}}}, committee, func() *chain.Transcript { return nil })

	excluded := next.FindMember(committee.Members[3].PublicKey)
	require.GreaterOrEqual(t, excluded, 0)
	for member := range next.Members {
		expected := time.Second
		if member == excluded {
			expected = time.Minute / 8
		}
		require.Equal(t, expected, history.GetExtraGrace(time.Minute, next, chain.Bitmap{1 << member}), "member %d", member)
	}
}
