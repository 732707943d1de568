package signing

import (
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
)

// SetTip moves the window to the slots after tip, and drops the log of the others. It returns how many slots stay open;
// if none does, OpenSlot must follow. decision is that of the restart on tip, or nil if there is none or it was passed before.
func (s *State) SetTip(tip chain.Tip, decision *restart.Ballot) (openCount int) {
	isContinued := !s.isBehindLog && tip.Scope() == s.tip.Scope() && tip.Header.Height > s.tip.Header.Height
	// Logged votes on top of a lost round are repeated only once that is stored again.
	s.log.isBinding = s.log.isBinding || s.isBehindLog
	s.tip, s.lateHandoverRestart = tip, 0
	s.self = tip.Committee.FindMember(s.log.publicKey)
	s.updateStamp()
	if cmp.Or(cmp.Compare(tip.MinRound(), s.log.stamp), cmp.Compare(tip.Incarnation, s.log.incarnation)) > 0 {
		s.keepPassedHeights(&tip)
		s.log.startInstance(&tip)
		s.dropExpiredPromises()
	}
	s.isBehindLog = s.log.parentHash != tip.Header.Hash() || s.log.incarnation != tip.Incarnation
	if decision != nil && !s.isBehindLog {
		s.log.restartDecision = decision.ProveHeader()
	}

	s.slots = slices.DeleteFunc(s.slots, func(h *Height) bool { return !isContinued || h.number < tip.SealHeight() })
	if len(s.slots) == 0 {
		s.highestRound = 0
	} else if price := s.slots[0].price; price != nil {
		price.Pool.SetParent(tip)
		if price.isReplayPending {
			price.replayLog()
		}
	}
	s.highestRound = max(s.highestRound, tip.Header.Round)
	s.loadBallot()
	return len(s.slots)
}

// GetStamp returns the stamp of the slot after the tip. Every signature there, or in a later slot, follows a tick quorum of at least
// that round.
func (s *State) GetStamp() uint64 { return s.stamp }

// updateStamp computes the round that the slot after the tip would have had without any gap since the first tip from which it was open.
func (s *State) updateStamp() {
	headers := []*chain.Header{s.tip.Header}
	s.stamp = s.tip.MinRound()
	defer func() { s.recentHeaders = headers }()
	if s.tip.Incarnation != s.tip.Header.Incarnation {
		return
	}

	for distance := uint64(1); distance < uint64(s.tip.Genesis.WindowSize()); distance++ {
		child := headers[0]
		// The genesis header is a handover too.
		if child.IsHandover() {
			return
		}
		s.stamp = max(child.PreviousRound+1, child.Incarnation) + distance
		if child.FollowsRestart() {
			return
		}
		parent := s.findParent(child)
		if parent == nil {
			// Each slot has a higher round than the one before.
			s.stamp = max(s.tip.Header.Height/2+1, s.tip.Incarnation)
			return
		}
		headers = slices.Insert(headers, 0, parent)
	}
}

// findParent returns the header before child, or nil if it is not stored.
func (s *State) findParent(child *chain.Header) *chain.Header {
	for _, header := range s.recentHeaders {
		if header.Hash() == child.PreviousHash {
			return header
		}
	}
	if stored := s.config.GetRound(child.Height - 2); stored != nil {
		header := stored.Header
		return &header
	}
	return nil
}

// CanOpenSlot reports whether the window has room, its last slot has a round, and the next one certainly has the tip's committee.
func (s *State) CanOpenSlot() bool {
	if len(s.slots) == 0 {
		return true
	}
	hasCapacity := len(s.slots) < s.tip.Genesis.WindowSize()
	return hasCapacity && s.slots[len(s.slots)-1].GetRound() != 0 && !slices.ContainsFunc(s.slots, func(h *Height) bool {
		return s.MayHandOver(h, h.GetRound())
	})
}

// MayHandOver reports whether the slot of the seal height h may hand over if a quorum commits for round there.
// With a quorum of commits for one round, a slot has too few reveals in any other to approve anything.
func (s *State) MayHandOver(h *Height, round uint64) bool {
	if !s.tip.PendingCommitteeHash().IsZero() && round+1 >= s.tip.Header.ActivationRound {
		return true
	}
	return slices.ContainsFunc(s.slots[:slices.Index(s.slots, h)], func(earlier *Height) bool {
		mayHaveApprovals := IsSchedulingRound(s.tip.Genesis, earlier.GetRound()) || s.mayHaveRecentPendingChange()
		maySchedule := mayHaveApprovals && (earlier.price == nil || earlier.price.Pool.CanApprove())
		return maySchedule && round+1 >= s.tip.Genesis.ActivationRound(earlier.GetRound())
	})
}

// mayHaveRecentPendingChange reports whether a member may have committed in an open slot on a tip with a pending change.
// Its report approves that change in any round, and schedules it again if a header in between has dropped it.
func (s *State) mayHaveRecentPendingChange() bool {
	isIncomplete := len(s.recentHeaders) < s.tip.Genesis.WindowSize() && !s.recentHeaders[0].IsHandover()
	return isIncomplete || slices.ContainsFunc(s.recentHeaders, func(header *chain.Header) bool {
		return !header.PendingCommitteeHash.IsZero()
	})
}

// OpenSlot returns the seal height of the next slot, with its log replayed. It requires CanOpenSlot.
// excludedMembers is shared by the heights of one committee; see consensus.Config.
func (s *State) OpenSlot(excludedMembers chain.Bitmap, effects Effects) *Height {
	tip := s.tip.LookAhead(uint64(len(s.slots)))
	commits := pool.NewCommitPool(tip, s.config.Verifier, func(first, second *chain.Commit) {
		effects.ReportEvidence(&chain.Evidence{
			FormatVersion: chain.FormatVersion,
			Incarnation:   tip.Incarnation,
			CommitteeHash: tip.Committee.Hash(),
			Height:        tip.SealHeight(),
			Member:        first.Member,
			Commits:       []chain.Commit{*first, *second},
		})
	})

	h := s.newHeight(tip, tip.SealHeight(), commits, excludedMembers, effects)
	s.slots = append(s.slots, h)
	h.replayLog()
	return h
}

// GetRound returns the round of this seal height's final seal, or else that with a quorum of commits, or 0.
func (h *Height) GetRound() uint64 {
	if block := h.GetDecidedBlock(); block != nil {
		return block.Seal.Round
	}
	return h.Pool.GetQuorumRound()
}

// CanEnterPriceHeight reports whether the seal of h is final and held, and its round follows that of the previous slot's price height.
func (s *State) CanEnterPriceHeight(h *Height) bool {
	index, block := slices.Index(s.slots, h), h.GetDecidedBlock()
	switch {
	case block == nil:
		return false
	case index == 0:
		return block.Seal.Round >= s.tip.MinRound()
	default:
		previous := s.slots[index-1].price
		return previous != nil && block.Seal.Round > previous.round
	}
}

// hasStaleSeal reports whether the slot after the tip has sealed a round that the tip has passed. No header can follow there.
func (s *State) hasStaleSeal() bool {
	return s.slots[0].GetDecidedBlock() != nil && !s.CanEnterPriceHeight(s.slots[0])
}

// EnterPriceHeight follows parent, and replays the log of the new height. It requires CanEnterPriceHeight.
func (s *State) EnterPriceHeight(parent *Height, effects Effects) *Height {
	// The records of the price height can be replayed only on top of this seal, which no peer may hold after a power loss.
	sealBlock := parent.GetDecidedBlock()
	parent.logBlock(sealBlock)
	s.highestRound = max(s.highestRound, sealBlock.Seal.Round)

	index := slices.Index(s.slots, parent)
	tip := s.tip.LookAhead(uint64(index))
	reveals := pool.NewRevealPool(tip, sealBlock.Seal)
	if index > 0 {
		reveals.AwaitParent()
	}
	h := s.newHeight(tip, parent.number+1, reveals, parent.excludedMembers, effects)
	parent.price = h
	h.round, h.sealFinalization = sealBlock.Seal.Round, parent.Agreement.Decision().Message
	h.addOwnEntry(parent.GetReveal())
	h.replayLog()
	return h
}
