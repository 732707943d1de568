package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// catchUp records when this node got the headers that commits depend on. A timely member may have to fetch each of them.
type catchUp struct {
	// endAt covers the newest tip that has opened a slot, such as a handover. Later slots depend on it too.
	endAt time.Duration
	// tips holds the newest ones, at most as many as the window has slots.
	tips []tipArrival
	// The change to pendingHash has been known since pendingAt.
	pendingHash chain.Hash
	pendingAt   time.Duration
}

type tipArrival struct {
	height uint64
	at     time.Duration
}

// observeTip must follow each move of the tip.
func (c *catchUp) observeTip(tip *chain.Tip, now time.Duration) {
	c.tips = append(c.tips[max(len(c.tips)+1-tip.Genesis.WindowSize(), 0):], tipArrival{tip.Header.Height, now})
	if pendingHash := tip.PendingCommitteeHash(); pendingHash != c.pendingHash {
		c.pendingHash, c.pendingAt = pendingHash, now
	}
}

// findCatchUpEnd returns when every timely member holds the headers that its commit at the seal height h needs.
// That must not depend on whether this member had to wait for them itself.
func (r *Replica) findCatchUpEnd(h *height) time.Duration {
	c, genesis := &r.catchUp, r.config.Genesis
	endAt := c.endAt
	if genesis.WindowSize() == 1 {
		return endAt
	}
	if r.signing.MayHandOver(h.signing, h.round) {
		endAt = max(endAt, c.pendingAt+r.members.Timing.HandoverCatchUp)
	}

	oldest := c.tips[slices.IndexFunc(c.tips, func(tip tipArrival) bool { return tip.height+r.getWindowHeightCount() > h.number })]
	return max(endAt, oldest.at+r.members.Timing.CatchUp)
}

// getCatchUpTime returns how long a timely member may need to fetch the tip, whose pairs a handover may have replaced.
func (r *Replica) getCatchUpTime() time.Duration {
	pairCount := len(r.members.Committee.Pairs)
	if r.tipRound != nil {
		pairCount = max(pairCount, len(r.tipRound.Results))
	}
	catchUpTime := r.members.Timing.GetCatchUpTime(len(r.members.Peers), pairCount)
	if r.tip.Header.IsHandover() {
		return max(catchUpTime, r.members.Timing.HandoverCatchUp)
	}
	return catchUpTime
}
