package blocksync

import (
	"maps"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// hasReportedLack reports whether p has answered a request for the round of height without a round, or lacks the restart before it.
func (c *Client) hasReportedLack(p *peers.Peer, height uint64) bool {
	s := c.sources[p]
	return s != nil && s.height == height && s.lacksRound || c.lacksRestart[p] && height == c.tip.Height+2
}

// observeLack takes in an answer without a round, and reports whether another kind of request follows at once.
// An uncapped request follows only after requestLifetime, in which other peers can supply the checkpoint's round.
func (c *Client) observeLack(s *source) bool {
	s.isUncapped = s.isUncapped || s.lacksRound && len(s.succession.Handovers) == 0
	hasNextRequest := s.height == c.height && c.FallbackRange.MaxHeight != 0 && (!s.lacksRound || len(s.succession.Handovers) > 0)
	if hasNextRequest {
		s.lacksSuccessor, s.lacksRound, s.allowedAt = s.lacksRound, true, 0
	}
	return hasNextRequest
}

func (c *Client) getFallbackRange(s *source) verification.JumpRange {
	if s.isUncapped {
		return c.UncappedRange
	}
	return c.FallbackRange
}

// ObserveTip must follow each move of the tip.
func (c *Client) ObserveTip(tip *chain.Tip) {
	if c.tip != tip.Header || c.tipIncarnation != tip.Incarnation {
		c.tip, c.tipIncarnation, c.succession = tip.Header, tip.Incarnation, c.succession.TrimToTip(tip.Header)
		clear(c.lacksRestart)
	}
}

// ObserveMissingRestart takes in that p is in a higher incarnation, and cannot prove the restart that leads there.
// The tip may be on a dropped branch, so p is asked for a jump whatever its height.
func (c *Client) ObserveMissingRestart(m *peers.Members, p *peers.Peer) {
	if c.tip == nil || c.lacksRestart[p] || c.FallbackRange.MaxHeight == 0 {
		return
	}
	maps.DeleteFunc(c.lacksRestart, func(known *peers.Peer, _ bool) bool { return m.Get(known.Key) != known })
	c.lacksRestart[p] = true
	// Its answer for a tip on another branch was invalid, and no forgery.
	if s := c.sources[p]; s != nil && !s.isOpen && !s.namesTip && s.allowedAt <= s.requestedAt+requestLifetime {
		s.allowedAt = 0
	}
}

// keepSuccession reports whether verified, which follows tip, is longer than the one that was held.
func (c *Client) keepSuccession(verified verification.Succession, tip *chain.Header) bool {
	isLonger := len(verified.Handovers) > len(c.succession.TrimToTip(tip).Handovers)
	if isLonger {
		c.succession = verified
	}
	return isLonger
}

// JumpPolicy says which verified jumps a Client accepts.
type JumpPolicy int

// The policies, from the strictest.
const (
	JumpNever JumpPolicy = iota - 1
	// JumpIfQuorumLacks is the default, which isJumpAllowed describes.
	JumpIfQuorumLacks
	JumpAlways
)

// SetJumpPolicy lets a peer whose jump a stricter policy has refused be asked again at once.
func (c *Client) SetJumpPolicy(policy JumpPolicy) {
	if policy > c.jumpPolicy {
		for _, s := range c.sources {
			if s.isJumpRefused {
				s.allowedAt = 0
			}
		}
	}
	c.jumpPolicy = policy
}

// isJumpAllowed accepts a jump that is short or has no proof only if members of quorum weight lack the round of height.
// They are counted in the committee that follows the jump, because that of the tip may be gone.
func (c *Client) isJumpAllowed(m *peers.Members, result verification.Result, height uint64) bool {
	if c.jumpPolicy != JumpIfQuorumLacks {
		return c.jumpPolicy == JumpAlways
	}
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
