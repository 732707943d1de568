package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// moveTip stores rounds, makes the last one the tip, and syncs the log.
func (f *fixture) moveTip(rounds ...*chain.Round) {
	for _, round := range rounds {
		f.stored[round.Header.Height] = round
	}
	tip := chain.NewTip(f.tip.Genesis, rounds[len(rounds)-1], f.tip.Committee, f.tip.Committee)
	enterSealHeight(f.state, tip, nil, f)
	f.syncLog()
}

// keepBaseVotes reports whether the next process has a summary for base.
func (f *fixture) keepBaseVotes(base *chain.Header) bool {
	f.state.KeepBaseVotes(base)
	return f.restart().state.GetBaseVotes(base.Hash()) != nil
}

func newRival(header chain.Header) *chain.Header {
	header.TimestampMs++
	return &header
}

// voteForCompleteBlock casts the notarize vote of view 0 for round 1, and returns that round.
func (f *fixture) voteForCompleteBlock() *chain.Round {
	f.decideSeal()
	f.enterPriceHeight()
	for _, reveal := range f.others.Reveals[1:] {
		_, _, _ = f.Pool.Add(reveal.Encode()) // The vote needs them.
	}
	f.Freeze(f.Pool.Members)
	f.Agreement.Notarize(f.Agreement.Frozen().Hash)
	return f.Agreement.Frozen().Round
}

func TestFencedMemberEndorsesASupportedBaseOnceItsSummaryIsSynced(t *testing.T) {
	f := newFixture()
	base := f.voteForCompleteBlock()
	header, committee := &base.Header, f.tip.Committee
	supported := [][]uint32{{restart.LevelComplete}, {restart.LevelComplete}, nil, nil}
	f = f.restart()
	require.False(t, f.keepBaseVotes(header), "the member has not passed that height")

	f.moveTip(base)
	_, isEndorsed := f.state.EndorseBase(header, committee, supported)
	require.False(t, isEndorsed)
	f.state.KeepBaseVotes(header)
	bindingWriteCount := f.bindingWriteCount
	next := f.restart()
	require.Equal(t, bindingWriteCount+1, f.bindingWriteCount)
	require.Equal(t, []uint32{restart.LevelComplete}, next.state.GetBaseVotes(header.Hash()).GetLevels())

	_, isEndorsed = next.state.EndorseBase(header, committee, [][]uint32{{restart.LevelComplete}, {1}, nil, nil})
	require.False(t, isEndorsed)
	share, isEndorsed := next.state.EndorseBase(header, committee, supported)
	require.True(t, isEndorsed)
	require.Equal(t, chaintest.NewKey(0).SignShare(restart.NewEndorsement(header.Hash()).Message(header.Scope(), header.Height)), share)
}

func TestLogSummarizesOneBlockOfAHeight(t *testing.T) {
	f := newFixture()
	rounds := append([]*chain.Round{f.round}, f.builder.ExtendWithoutTranscripts(1)...)
	f.moveTip(rounds...)
	for _, round := range rounds {
		require.True(t, f.keepBaseVotes(&round.Header))
		require.False(t, f.keepBaseVotes(newRival(round.Header)))
	}

	f.state.DropBaseVotes(rounds[0].Header.Hash())
	require.Nil(t, f.state.GetBaseVotes(rounds[0].Header.Hash()))
	require.NotNil(t, f.state.GetBaseVotes(rounds[1].Header.Hash()))
	require.False(t, f.keepBaseVotes(newRival(rounds[0].Header)))
}

func TestLogThatMayLackAVoteSummarizesNothing(t *testing.T) {
	lost := startNode(0, nil, true)
	lost.moveTip(lost.round)
	require.False(t, lost.keepBaseVotes(&lost.round.Header))

	closed := newFixture()
	closed.state.log.isClosed = true
	closed.moveTip(closed.round)
	require.False(t, closed.keepBaseVotes(&closed.round.Header))

	f := newFixture()
	f.moveTip(f.round)
	format1 := f.round.Header
	format1.FormatVersion = chain.Format1
	require.False(t, f.keepBaseVotes(&format1))
	require.False(t, f.restart().keepBaseVotes(&f.round.Header), "the log has dropped the votes of a stored round")
	f.moveTip(f.builder.ExtendWithoutTranscripts(1)...)
	require.False(t, f.keepBaseVotes(&f.round.Header))
}

func TestVotesOutlastAJumpUntilTheBackfillFindsTheBase(t *testing.T) {
	for name, test := range map[string]struct {
		storedIndexes []int
		isKept        bool
	}{
		"no gap":             {[]int{0, 1, 2, 3}, false},
		"gap at the start":   {[]int{2, 3}, true},
		"gap before the tip": {[]int{0, 3}, true},
	} {
		f := newFixture()
		rounds := append([]*chain.Round{f.voteForCompleteBlock()}, f.builder.ExtendWithoutTranscripts(4)...)
		var stored []*chain.Round
		for _, index := range test.storedIndexes {
			stored = append(stored, rounds[index])
		}
		f.moveTip(stored...)
		f.moveTip(rounds[4])

		for _, index := range []int{2, 0, 3} {
			f = f.restart()
			require.Equal(t, test.isKept, f.keepBaseVotes(&rounds[index].Header), name)
			require.Equal(t, test.isKept && index == 0, f.state.GetBaseVotes(rounds[index].Header.Hash()).GetLevels() != nil, name)
		}
		require.False(t, f.keepBaseVotes(&rounds[4].Header), name)
	}
}

func TestLogKeepsTheNewestSummariesAndRanges(t *testing.T) {
	f := newFixture()
	tip := *f.round
	tip.Header.Height, tip.Header.Round = 2000, 1000
	f.moveTip(&tip)
	headers := make([]chain.Header, MaxBaseCount+1)
	for index := range headers {
		headers[index] = f.round.Header
		headers[index].Height = 4 * uint64(index+1)
		f.state.KeepBaseVotes(&headers[index])
	}
	state := f.restart().state
	require.Nil(t, state.GetBaseVotes(headers[0].Hash()))
	require.Len(t, state.log.baseVotes, MaxBaseCount)
	require.Len(t, state.log.passed, maxPassedCount)
}

func TestUncertifiedHandoverFencesTheNextCommitteeUntilItsRestart(t *testing.T) {
	f := newFixture()
	handover := *f.round
	handover.Header.CommitteeHash[0]++
	f.moveTip(&handover)
	require.Equal(t, NoRefusal, f.state.GetRefusal())

	handover.Certificate.View = restart.EndorsementView
	require.Equal(t, RefusalUncertifiedHandover, f.state.GetRefusal())

	handover.Certificate = chain.Certificate{Kind: chain.Restart, Incarnation: 4}
	require.Equal(t, RefusalUncertifiedHandover, f.state.GetRefusal())
	require.EqualValues(t, 4, f.state.GetMinRestart())

	tip := f.state.tip
	tip.Incarnation = 4
	enterSealHeight(f.state, tip, nil, f)
	require.Equal(t, NoRefusal, f.state.GetRefusal())
}

func TestSummaryHasOnlyTheVotesOfItsOwnHeight(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.addCommits(1, 2, 3)
	sealHash := f.Pool.BuildAll().Hash
	f.certify(chain.Notarize, sealHash)
	f.certify(chain.Finalize, sealHash)
	f.enterPriceHeight()
	for _, reveal := range f.others.Reveals[1:] {
		_, _, _ = f.Pool.Add(reveal.Encode()) // The vote needs them.
	}
	partial := f.Pool.Build(chain.Bitmap{0b1110})
	f.certify(chain.Notarize, partial.Hash)
	require.Len(t, f.sentVotes, 2)

	rounds := append([]*chain.Round{partial.Round}, f.builder.ExtendWithoutTranscripts(1)...)
	f.moveTip(rounds...)
	require.Len(t, f.state.log.passed[0].GetVotes(), 1)
	for _, round := range slices.Backward(rounds) {
		f.state.KeepBaseVotes(&round.Header)
		require.Zero(t, f.state.GetBaseVotes(round.Header.Hash()).GetMinLevel())
	}
	require.Equal(t, []uint32{1}, f.state.GetBaseVotes(partial.Hash).GetLevels())
	require.Empty(t, f.state.log.passed)
}
