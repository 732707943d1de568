package restart

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// EndorsementView is the highest view that package wire parses. No agreement reaches it, so no nullify conflicts with an endorsement.
	EndorsementView = math.MaxInt32
	// MaxLevelCount bounds the levels of one member for one base. The highest are kept.
	MaxLevelCount = 256
)

// NewEndorsement returns the vote that gives the base with headerHash its own certificate, in the scope and at the height of that header.
func NewEndorsement(headerHash chain.Hash) chain.Vote {
	return chain.Vote{Kind: chain.Finalize, View: EndorsementView, BlockHash: headerHash}
}

// SummarizeVotes returns the summary of ownVotes, which are all votes of this member at the height and in the incarnation of base.
func SummarizeVotes(base *chain.Header, ownVotes []*wire.Vote) *wire.BaseVotes {
	hash := base.Hash()
	summary := &wire.BaseVotes{HeaderHash: hash[:]}
	for _, message := range ownVotes {
		switch vote, _ := message.Parse(); {
		case vote.Kind == chain.Finalize && vote.BlockHash == hash:
			summary.Levels = append(summary.Levels, vote.View+1)
		case vote.Kind == chain.Finalize:
			summary.MinLevel = max(summary.MinLevel, vote.View+2)
		case vote.Kind == chain.Notarize && vote.View == 0 && vote.BlockHash == hash && base.CountsAllSealed():
			summary.Levels = append(summary.Levels, LevelComplete)
		}
	}
	summary.Levels = NormalizeLevels(summary.Levels)
	return summary
}

// NormalizeLevels returns a sorted copy of the MaxLevelCount highest distinct levels.
func NormalizeLevels(levels []uint32) []uint32 {
	sorted := slices.Compact(slices.Sorted(slices.Values(levels)))
	return slices.Clone(sorted[max(len(sorted)-MaxLevelCount, 0):])
}

// IsSupported reports whether members of more than W/3 name one common level of at least minLevel.
// levels is indexed by member, and each element is normalized.
func IsSupported(committee *chain.Committee, levels [][]uint32, minLevel uint32) bool {
	weights := map[uint32]uint64{}
	for member, memberLevels := range levels {
		for _, level := range memberLevels {
			weights[level] += committee.Members[member].Weight
			if level >= minLevel && committee.ExceedsThird(weights[level]) {
				return true
			}
		}
	}
	return false
}
