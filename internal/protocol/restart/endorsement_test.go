package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestSummaryHasTheLevelsOfDecidingVotesAndOfTheHighestRival(t *testing.T) {
	f := newFixture(1)
	complete, partial := &f.complete.Header, &f.partial.Header
	newVote := func(kind chain.VoteKind, view uint32, header *chain.Header) *wire.Vote {
		return wire.NewVote(chain.Vote{Kind: kind, View: view, BlockHash: header.Hash()}, chain.Share{})
	}
	for name, test := range map[string]struct {
		base             *chain.Header
		votes            []*wire.Vote
		expectedLevels   []uint32
		expectedMinLevel uint32
	}{
		"fast finality":   {complete, []*wire.Vote{newVote(chain.Notarize, 0, complete)}, []uint32{LevelComplete}, 0},
		"a later view":    {complete, []*wire.Vote{newVote(chain.Notarize, 1, complete)}, nil, 0},
		"a partial block": {partial, []*wire.Vote{newVote(chain.Notarize, 0, partial)}, nil, 0},
		"another block":   {complete, []*wire.Vote{newVote(chain.Notarize, 0, partial)}, nil, 0},
		"close":           {complete, []*wire.Vote{newVote(chain.Close, 0, complete)}, nil, 0},
		"finalize": {partial, []*wire.Vote{
			newVote(chain.Finalize, 4, partial), newVote(chain.Finalize, 2, complete), newVote(chain.Finalize, 1, complete),
			newVote(chain.Finalize, 0, partial),
		}, []uint32{1, 5}, 4},
	} {
		summary := SummarizeVotes(test.base, test.votes)
		require.Equal(t, test.expectedLevels, summary.GetLevels(), name)
		require.Equal(t, test.expectedMinLevel, summary.GetMinLevel(), name)
	}
}

func TestSupportNeedsOneLevelFromMoreThanAThird(t *testing.T) {
	committee := newFixture(1).Tip.Committee
	require.True(t, IsSupported(committee, [][]uint32{{1, 2}, nil, {2}, nil}, 2))
	require.False(t, IsSupported(committee, [][]uint32{{1, 2}, nil, {2}, nil}, 3))
	require.False(t, IsSupported(committee, [][]uint32{{0}, {1}, {2}, {3}}, 0))
	require.False(t, IsSupported(committee, [][]uint32{NormalizeLevels([]uint32{1, 2, 1}), nil, nil, nil}, 0))

	levels := make([]uint32, MaxLevelCount+1)
	for index := range levels {
		levels[index] = uint32(index)
	}
	require.Equal(t, levels[1:], NormalizeLevels(levels))
}
