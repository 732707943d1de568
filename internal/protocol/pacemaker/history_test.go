package pacemaker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// decideHeights returns the History after one height per character of heights, from firstHeight on.
// A height is decided in FirstLedView (L), in unionView (u), or in unionView long after FirstLedView has started (w).
func decideHeights(firstHeight uint64, heights string) (history History) {
	for offset, outcome := range strings.ReplaceAll(heights, " ", "") {
		p := newTestPacemaker(history, 1)
		p.Height = firstHeight + uint64(offset)
		decidedView := uint32(unionView)
		switch outcome {
		case 'L':
			decidedView = FirstLedView
		case 'w':
			p.Members.Clock.Now += p.Members.Timing.Unit
		}
		history = p.GetNextHistory(decidedView)
	}
	return history
}

func TestUnionIsSkippedOnlyIfRoundsKeepNeedingTwoLeaders(t *testing.T) {
	for heights, isSkipped := range map[string]bool{
		"LL LL LL LL":                                     false,
		"LL LL LL LL LL":                                  true,
		"ww Lw wL ww ww":                                  true,
		"LL LL LL uu LL LL LL":                            true,
		strings.Repeat("Lu uL ", 20):                      false,
		strings.Repeat("LL uu ", 20):                      false,
		strings.Repeat("LL uu uu LL uu uL Lu LL uu ", 20): false,
		"LL LL LL LL LL" + strings.Repeat(" uu", 100):     true,
	} {
		require.Equal(t, isSkipped, decideHeights(1, heights).skipsUnion(), heights)
	}
}

func TestOneLedHeightBesideAnExcludedMemberSkipsTheUnion(t *testing.T) {
	p := newTestPacemaker(History{})
	p.Height = 1
	p.ExcludedMembers.Set(6)
	require.False(t, p.GetNextHistory(unionView).skipsUnion())
	require.True(t, p.GetNextHistory(FirstLedView).skipsUnion())
}

// A height that froze before its parent has lost the fast path, so its need for a leader must not make the next one freeze early.
func TestOnlyWithheldRevealsSustainFreezesBeforeTheParent(t *testing.T) {
	for name, test := range map[string]struct{ wasPriceLed, isAheadOfParent, isWithheld, expected bool }{
		"one led height":              {false, false, false, false},
		"two led heights":             {true, false, false, true},
		"a withheld reveal":           {false, false, true, true},
		"late reveals, frozen early":  {true, true, false, false},
		"a withheld one, also frozen": {true, true, true, true},
	} {
		p := newTestPacemaker(History{wasPriceLed: test.wasPriceLed})
		p.Height, p.isAheadOfParent = 2, test.isAheadOfParent
		p.Pool.Members.Set(1)
		if !test.isWithheld {
			p.Exchange.DirectSenders.Set(1)
		}
		require.Equal(t, test.expected, p.GetNextHistory(FirstLedView).ExpectsLeader(), name)
	}
}

func TestHistoryFollowsItsLeadersToTheNextCommittee(t *testing.T) {
	previous := getTestCommittee()
	document := previous.CommitteeDocument
	document.Members = previous.Members[2:]
	next, err := chain.NewCommittee(document)
	require.NoError(t, err)
	history := newFullHistory()
	history.ledRounds = maxLedRoundSurplus + 1
	moved := history.MoveTo(previous, next)
	require.Equal(t, []int{0, 1, 2}, moved.previousLeaders.members)
	require.True(t, moved.skipsUnion())
}

func TestSkippingEndsAtTheSameHeightForAllMembers(t *testing.T) {
	for _, roundCount := range []uint64{6, 100} {
		firstHeight := skipWindow + 1 - 2*roundCount
		require.True(t, decideHeights(firstHeight, strings.Repeat("LL", int(roundCount-1))).skipsUnion())
		require.False(t, decideHeights(firstHeight, strings.Repeat("LL", int(roundCount))).skipsUnion())
	}
}
