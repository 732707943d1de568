package signing

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/restart"
)

// GetChain returns what the proofs of ballots are verified against.
func (s *State) GetChain() restart.Chain {
	return restart.Chain{Tip: &s.tip, Verifier: s.config.Verifier, GetRound: s.config.GetRound}
}

// dropExpiredPromises follows the start of an instance in the log.
func (s *State) dropExpiredPromises() {
	l := &s.log
	l.restartDecision = nil
	// A loss that a fast clock has dated would otherwise count against every later start.
	if s.GetLossLimit() < s.stamp {
		l.lostThrough = 0
	}
	if committeeHash := s.tip.Committee.Hash(); l.restartCommitteeHash != committeeHash {
		l.restartCommitteeHash, l.enteredRestart, l.ballot = committeeHash, 0, nil
	}
}

// loadBallot drops the logged ballot once the tip has its rank, and otherwise verifies it.
func (s *State) loadBallot() {
	s.loggedBallot = nil
	if s.log.ballot == nil {
		return
	}
	if claim, _ := restart.ParseClaim(s.log.ballot.GetBallot()); !s.isBehindLog && !claim.Exceeds(s.GetTipBallot().Rank) {
		s.log.ballot = nil
	} else if ballot, err := s.GetChain().VerifyProof(s.log.ballot, map[int]*chain.Reveal{}); err == nil {
		s.loggedBallot = ballot
		s.highestRound = max(s.highestRound, ballot.Base.Header.Round)
	}
}

// RetryUnlinkedBallot verifies the logged ballot again if it did not link to the stored chain.
// Its base can lie in a gap, which the backfill closes without moving the tip.
func (s *State) RetryUnlinkedBallot() {
	if s.loggedBallot == nil {
		s.loadBallot()
	}
}

// GetTipBallot returns the ballot of the decision that has opened the current instance.
func (s *State) GetTipBallot() *restart.Ballot {
	decision := s.log.restartDecision
	if s.isBehindLog {
		decision = nil
	}
	return restart.NewTipBallot(s.config.GetRound(s.tip.Header.Height), decision)
}

// ListBallots returns the ballots that this node can prove without a restart in progress.
// The highest is at least as high as any that it has voted for, unless mayLackBallot.
func (s *State) ListBallots() []*restart.Ballot {
	ballots := append(s.getFirstHeight().listBallots(), s.GetTipBallot())
	if s.loggedBallot != nil {
		ballots = append(ballots, s.loggedBallot)
	}
	return ballots
}

// listBallots returns those of a price height. Seals are no ballots.
func (h *Height) listBallots() (ballots []*restart.Ballot) {
	if h.Pool.IsSeal() {
		return nil
	}
	if h.completeBlock == nil && h.Pool.Members.Contains(h.Pool.Possible) {
		h.completeBlock = h.Pool.BuildAll()
	}
	if block := h.completeBlock; block != nil {
		ballots = append(ballots, restart.NewCompleteBallot(block.Round, block.GetTranscript(), h.sealFinalization))
	}

	for _, certificate := range []*consensus.Certificate{h.finalized, h.Agreement.Decision()} {
		if certificate == nil {
			continue
		}
		if block := h.Pool.GetBlock(certificate.BlockHash); block != nil {
			ballot := restart.NewRoundBallot(block.Round, certificate.Certificate)
			ballot.Transcript = block.GetTranscript()
			ballots = append(ballots, ballot)
		}
	}
	return ballots
}

// mayLackBallot reports whether this member may have voted for a higher ballot than it can prove.
// Its entry could then let a restart drop a certified round.
func (s *State) mayLackBallot() bool {
	return s.isBehindLog || s.GetLostThrough() != 0 || s.log.ballot != nil && s.loggedBallot == nil
}

// NeedsDataLossAcceptance reports whether this member enters no restart until a decision or AcceptDataLoss.
func (s *State) NeedsDataLossAcceptance() bool {
	return s.self >= 0 && s.mayLackBallot() && s.acceptedCommitteeHash != s.tip.Committee.Hash()
}

// AcceptDataLoss lets this process enter the restarts of the committee with committeeHash, whatever it has lost.
func (s *State) AcceptDataLoss(committeeHash chain.Hash) { s.acceptedCommitteeHash = committeeHash }

// GetEnteredRestart returns the restart for which this member has left the tip's incarnation, or 0.
// A round of at least that number in a lower incarnation proves that no quorum can enter it.
func (s *State) GetEnteredRestart() uint64 {
	if s.log.enteredRestart > max(s.tip.Incarnation, s.tip.Header.Round) {
		return s.log.enteredRestart
	}
	return 0
}

// GetMinRestart returns the lowest restart that this member may enter, or 0 if it may enter none.
func (s *State) GetMinRestart() uint64 {
	if s.self < 0 || s.isBelowCheckpoint() || s.NeedsDataLossAcceptance() {
		return 0
	}
	highest := max(s.GetFence(s.tip.Committee), s.highestRound, s.log.enteredRestart, s.log.incarnation)
	return max(highest+1, s.log.stamp, s.getHandoverRestart(), s.lateHandoverRestart)
}

// EnterRestart leaves all lower incarnations and logs that. It returns nil if the rules forbid it.
func (s *State) EnterRestart(incarnation uint64, effects restart.Effects) *restart.Instance {
	if lowest := s.GetMinRestart(); lowest == 0 || incarnation < lowest || incarnation > s.config.Fence.Horizon() {
		return nil
	}
	s.log.enteredRestart, s.log.restartCommitteeHash = incarnation, s.tip.Committee.Hash()
	s.log.writePromises()
	s.hasSigned = true

	s.restart = restart.New(restart.Config{
		Chain:       s.GetChain(),
		Incarnation: incarnation,
		Entry:       restart.FindHighest(s.ListBallots()),
		Signer:      s.config.Signer,
		CanVote:     func() bool { return s.IsRestarting() && s.restart.Incarnation() == incarnation },
		LogBallot:   s.logBallot,
		Effects:     effects,
	})
	return s.restart
}

// IsRestarting reports whether this process votes in the restart that its member has entered.
func (s *State) IsRestarting() bool {
	return s.restart != nil && s.GetEnteredRestart() > s.GetFence(s.tip.Committee)
}

func (s *State) logBallot(ballot *restart.Ballot) {
	s.loggedBallot = ballot
	s.log.writeBallot(ballot.Prove())
}
