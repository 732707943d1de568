package signing

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// followsHandover reports whether the slot after the tip is the first of a committee that has a predecessor and no restart yet.
func (s *State) followsHandover() bool {
	header := s.tip.Header
	return header.Height > 0 && header.IsHandover() && s.tip.Incarnation == header.Incarnation
}

// getHandoverRestart returns the lowest restart that the next committee needs after the tip, or 0 if it needs none.
// It needs one if the certificate of the handover follows a restart of the former committee. An endorsement does not name that restart.
func (s *State) getHandoverRestart() uint64 {
	if !s.followsHandover() {
		return 0
	}
	switch round := s.config.GetRound(s.tip.Header.Height); {
	case round == nil:
		return 0
	case round.Certificate.View == restart.EndorsementView:
		return round.Header.Round + 1
	default:
		return round.Certificate.Incarnation
	}
}

// LeavesGapAfterHandover reports whether round, at this seal height, would prove the rounds after a handover skipped.
// Commit refuses it, because the former committee may have served those rounds from old disks.
func (h *Height) LeavesGapAfterHandover(round uint64) bool {
	return h == h.state.slots[0] && h.state.followsHandover() && round > h.getMinRound()
}

// FenceLateHandover ends all signing after the tip, and allows only restarts above dueRound, until the next SetTip.
func (s *State) FenceLateHandover(dueRound uint64) { s.lateHandoverRestart = dueRound + 1 }

// isHandoverVote reports whether vote is for a block that hands over.
func (h *Height) isHandoverVote(vote chain.Vote) bool {
	block := h.Pool.GetBlock(vote.BlockHash)
	return block != nil && block.Round != nil && block.Round.Header.IsHandover()
}

// ReleaseHandoverVotes counts and returns the withheld votes once the fence shows that no earlier process has entered a restart
// above their round. Such a restart may have dropped the handover, and served rounds that the next committee would sign again.
func (h *Height) ReleaseHandoverVotes() (votes []*wire.Vote) {
	if h.state.config.Fence.GetRound(h.tip.Committee) > h.round {
		return nil
	}
	votes, h.withheldVotes = h.withheldVotes, nil
	for _, vote := range votes {
		h.Agreement.RestoreVote(vote)
	}
	return votes
}
