package sim

import (
	"cmp"

	"github.com/pico-markets/oracle/chain"
)

// openRound gives the two heights that follow tip their parent, and creates their state unless it exists.
func (s *simulation) openRound(tip chain.Tip) {
	seal := s.heights[heightKey{tip.Incarnation, tip.SealHeight()}]
	switch {
	case seal == nil:
		seal = s.addSlot(&tip, 0)
	case !seal.isEarly && seal.tip.Header != tip.Header:
		s.failf(InvariantOrder, "height %d of incarnation %d follows two headers", seal.height, seal.incarnation)
	case !seal.isEarly:
		return
	}
	price := s.heights[heightKey{seal.incarnation, seal.height + 1}]
	if tip.Committee.Hash() != seal.committee.Hash() {
		s.failf(InvariantEligibility, "nodes have acted at height %d under the committee that its parent replaces", seal.height)
	}
	seal.tip, price.tip, seal.isEarly, price.isEarly = &tip, &tip, false, false

	if s.head == nil || cmp.Or(cmp.Compare(price.incarnation, s.head.incarnation), cmp.Compare(price.height, s.head.height)) > 0 {
		s.head = price
		s.selectChain(tip.Header)
	}
}

// addSlot creates the state of the slot that distance others separate from tip, and returns that of its seal.
func (s *simulation) addSlot(tip *chain.Tip, distance uint64) *heightState {
	parent, stamp := tip.LookAhead(distance), s.computeStamp(tip.Header, tip.Incarnation, distance)
	seal := s.newHeightState(tip.Committee.Hash(), heightKey{tip.Incarnation, parent.SealHeight()}, &parent, stamp)
	price := s.newHeightState(tip.Committee.Hash(), heightKey{tip.Incarnation, parent.SealHeight() + 1}, &parent, stamp)
	price.seal, seal.isEarly, price.isEarly = seal, true, true
	s.heights[seal.heightKey], s.heights[price.heightKey] = seal, price
	s.priceHeights = append(s.priceHeights, price)
	return seal
}

// computeStamp returns the stamp of the slot that distance others separate from header, in incarnation.
func (s *simulation) computeStamp(header *chain.Header, incarnation, distance uint64) uint64 {
	for distance+1 < uint64(s.genesis.WindowSize()) && header.Height > 0 && header.Round >= incarnation && !header.IsHandover() {
		header = s.published[header.PreviousHash].tip.Header
		distance++
	}
	return max(header.Round+1, incarnation) + distance
}

// findState returns the state of a height within the window of a decision, or nil.
func (s *simulation) findState(incarnation, height uint64) *heightState {
	if state := s.heights[heightKey{incarnation, height}]; state != nil || height == 0 {
		return state
	}
	sealHeight := height - (height+1)%2
	for distance := uint64(1); distance < uint64(s.genesis.WindowSize()); distance++ {
		first := s.heights[heightKey{incarnation, sealHeight - 2*distance}]
		if first == nil || first.isEarly {
			continue
		}
		for index := uint64(1); index <= distance; index++ {
			if s.heights[heightKey{incarnation, first.height + 2*index}] == nil {
				s.addSlot(first.tip, index)
			}
		}
		break
	}
	return s.heights[heightKey{incarnation, height}]
}

// getState is findState for a height at which a node acts.
func (s *simulation) getState(incarnation, height uint64) *heightState {
	state := s.findState(incarnation, height)
	if state == nil {
		s.failf(InvariantOrder, "a node acts at height %d of incarnation %d, which no decision has opened", height, incarnation)
	}
	return state
}

// checkWindow requires that n sends a signature only within the window of its stored rounds, and for a header only on a stored parent.
func (s *simulation) checkWindow(n *node, state *heightState, namesBlock bool) {
	limit := n.disk.LatestHeight() + 2*uint64(s.genesis.WindowSize())
	if state.seal != nil && namesBlock {
		limit = n.disk.LatestHeight() + 2
	}
	// A restart in the same step may have truncated the chain.
	if state.height > limit && state.incarnation == n.disk.getLogStart().GetIncarnation() {
		s.failf(InvariantOrder, "node %s signs at height %d, and has stored height %d", n.name, state.height, n.disk.LatestHeight())
	}
}
