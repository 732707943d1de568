package blocksync

import (
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// hasReportedLack reports whether p has answered a request for the round of height without a round.
func (c *Client) hasReportedLack(p *peers.Peer, height uint64) bool {
	s := c.sources[p]
	return s != nil && s.height == height && s.lacksRound
}

// isJumpAllowed accepts a jump that is short or has no proof only if members of quorum weight lack the round of height.
// They are counted in the committee that follows the jump, because that of the tip may be gone.
func (c *Client) isJumpAllowed(m *peers.Members, result verification.Result, height uint64) bool {
	if !result.Jump.IsUnproven && c.JumpRange.Contains(result.Jump.Round) {
		return true
	}
	committee, timestampMs := result.Rounds[0].Next, result.Jump.Round.Header.TimestampMs
	// A Height of 0 is no claim. A claim from before the jump's round can stem from a connection that has stalled since.
	claimsLack := func(p *peers.Peer) bool {
		return p.Height != 0 && p.Height <= height && p.Status.GetWallTimeMs() >= timestampMs
	}
	var weight uint64
	for _, member := range committee.Members {
		p := m.Get(member.PublicKey)
		if member.PublicKey == c.key || p != nil && p.IsConnected && (c.hasReportedLack(p, height) || claimsLack(p)) {
			weight += member.Weight
		}
	}
	return committee.IsQuorum(weight)
}
