// Package signing is the only path from a node to its key and its write-ahead log. It joins the pool, the
// voting rules and the recovery of each height, and enforces the rules between them: one commit per round,
// a reveal only after the seal is final, and a log record before each message that depends on it.
// It sees no clock. Package replica decides when to call it, and to whom its messages go.
package signing

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
)

// Config holds the dependencies of a State.
type Config struct {
	Signer   chain.Signer
	Verifier chain.Verifier
	// ReadRandom fills destination with unpredictable bytes.
	ReadRandom func(destination []byte)
	// Recovery holds the log, and knows the heights at which this member may sign.
	Recovery *recovery.Recovery
}

// State is the part of a node's signing state that outlasts a height.
type State struct {
	config Config
	tip    chain.Tip
}

// NewState returns the state of a node whose stored rounds end at tip.
func NewState(config Config, tip chain.Tip) *State { return &State{config: config, tip: tip} }

// ExtendChain moves the tip to round, its verified successor, and returns the new tip. next is the committee that round names.
func (s *State) ExtendChain(round *chain.Round, next *chain.Committee) chain.Tip {
	s.config.Recovery.ObserveRound(round, s.findSelf())
	s.tip = s.tip.Extend(round, next)
	return s.tip
}

// EnterSealHeight starts the round that follows the tip, drops the log of earlier rounds, and replays that of this height.
// offenders is shared by the heights of one committee; see consensus.Config.
func (s *State) EnterSealHeight(offenders chain.Bitmap, effects Effects) *Height {
	number := s.tip.SealHeight()
	s.config.Recovery.Reset(number, s.tip.Header.Hash())

	scope := s.tip.Scope()
	commits := pool.NewCommitPool(s.tip, s.config.Verifier, func(first, second *chain.Commit) {
		effects.ReportEvidence(&chain.Evidence{
			FormatVersion: scope.FormatVersion,
			Incarnation:   scope.Incarnation,
			CommitteeHash: scope.CommitteeHash,
			Height:        number,
			Member:        first.Member,
			Commits:       []chain.Commit{*first, *second},
		})
	})

	h := s.newHeight(number, commits, offenders, effects)
	h.replayLog()
	h.checkEarlierAnswers()
	return h
}

// EnterPriceHeight follows parent, a seal height whose GetDecidedBlock is not nil, and replays the log of the new height.
func (s *State) EnterPriceHeight(parent *Height, effects Effects) *Height {
	// The records of the price height can be replayed only on top of this seal, which no peer may hold after a common restart.
	sealBlock := parent.GetDecidedBlock()
	parent.logBlock(sealBlock)
	parent.checkOwnCommit()

	h := s.newHeight(parent.number+1, pool.NewRevealPool(s.tip, sealBlock.Seal), parent.offenders, effects)
	h.addOwnEntry(parent.GetReveal())
	h.replayLog()
	h.checkEarlierAnswers()
	return h
}

// findSelf returns this node's index in the committee of the next round, or -1.
func (s *State) findSelf() int { return s.tip.Committee.FindMember(s.config.Signer.PublicKey()) }
