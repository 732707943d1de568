// Package signing is the only path from a node to its key and its write-ahead log. Its State joins the pool, the
// voting rules and the fence, and enforces the rules between them: one commit per round, a reveal only after the seal
// is final, no signature where an earlier process may have signed, and a log record before each message that depends on it.
// It sees no clock. Package replica decides when to call it, and to whom its messages go.
package signing

import (
	"bytes"
	"cmp"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Config holds the dependencies of a State, and what the node has found at its start.
type Config struct {
	Signer   chain.Signer
	Verifier chain.Verifier
	// ReadRandom fills destination with unpredictable bytes.
	ReadRandom func(destination []byte)
	// GetRound is restart.Chain.GetRound.
	GetRound func(height uint64) *chain.Round
	// Fence is started, and its owner keeps it current.
	Fence *restart.Fence
	// Records are those of the log. IsLogLost means that it was missing or corrupt.
	Records   []*wire.Record
	IsLogLost bool
	// CheckpointHeight is a height that is known to be decided, or 0.
	CheckpointHeight uint64
}

// State is the part of a node's signing state that outlasts a height.
type State struct {
	config Config
	log    log
	tip    chain.Tip
	// self is this node's index in the tip's committee, or -1.
	self int
	// isBehindLog means that the log belongs to a later instance than that after the tip, or to another branch.
	isBehindLog bool
	// current is the only height that may sign.
	current *Height
	// highestRound is the highest round of the tip, and of a block of its instance that is sealed or has an own vote.
	highestRound uint64

	// loggedBallot is that of the log, or nil if there is none or it does not link to the stored chain.
	loggedBallot *restart.Ballot
	// restart is the last one that this process has entered.
	restart *restart.Instance
	// hasSigned means that this process has committed, voted or entered a restart.
	hasSigned bool
	// isLossRecent lasts from the discovery of a lost log until the next vote.
	isLossRecent bool
	// acceptedCommitteeHash names the committee under which the operator has accepted the loss, or is zero.
	acceptedCommitteeHash chain.Hash
}

// NewState loads the log of a node whose stored rounds end at tip. It needs EnterSealHeight before any other call
// but FindLoggedIncarnation.
func NewState(config Config, tip chain.Tip) *State {
	records := config.Records
	config.Records = nil
	s := &State{config: config, tip: tip}
	s.log.publicKey, s.log.isReplaced = config.Signer.PublicKey(), true

	start := findStart(records).GetStart()
	switch key := start.GetPublicKey(); {
	case config.IsLogLost || len(key) > 0 && !bytes.Equal(key, s.log.publicKey[:]):
		s.markLogLost()
	case start.GetStamp() == 0:
		s.migrateFormat1Log(records)
	default:
		s.log.load(records)
	}
	return s
}

// FindLoggedIncarnation returns the incarnation of the log if that follows parent, or 0. Only the log holds a restart on a certified base.
func (s *State) FindLoggedIncarnation(parent *chain.Header) uint64 {
	if s.log.parentHash != parent.Hash() {
		return 0
	}
	return s.log.incarnation
}

// EnterSealHeight starts the round that follows tip, drops the log of earlier instances, and replays that of this height.
// decision is that of the restart on tip, or nil if there is none or it was passed before.
// offenders is shared by the heights of one committee; see consensus.Config.
func (s *State) EnterSealHeight(tip chain.Tip, decision *restart.Ballot, offenders chain.Bitmap, effects Effects) *Height {
	s.tip = tip
	s.self = tip.Committee.FindMember(s.log.publicKey)
	s.highestRound = tip.Header.Round
	if cmp.Or(cmp.Compare(tip.MinRound(), s.log.stamp), cmp.Compare(tip.Incarnation, s.log.incarnation)) > 0 {
		s.log.startInstance(&tip)
		s.dropExpiredPromises()
	}
	s.isBehindLog = s.log.parentHash != tip.Header.Hash() || s.log.incarnation != tip.Incarnation
	if decision != nil && !s.isBehindLog {
		s.log.restartDecision = decision.ProveHeader()
	}
	s.loadBallot()

	number := tip.SealHeight()
	commits := pool.NewCommitPool(tip, s.config.Verifier, func(first, second *chain.Commit) {
		effects.ReportEvidence(&chain.Evidence{
			FormatVersion: chain.FormatVersion,
			Incarnation:   tip.Incarnation,
			CommitteeHash: tip.Committee.Hash(),
			Height:        number,
			Member:        first.Member,
			Commits:       []chain.Commit{*first, *second},
		})
	})

	h := s.newHeight(number, commits, offenders, effects)
	h.replayLog()
	return h
}

// EnterPriceHeight follows parent, a seal height whose GetDecidedBlock is not nil, and replays the log of the new height.
func (s *State) EnterPriceHeight(parent *Height, effects Effects) *Height {
	// The records of the price height can be replayed only on top of this seal, which no peer may hold after a power loss.
	sealBlock := parent.GetDecidedBlock()
	parent.logBlock(sealBlock)
	s.highestRound = max(s.highestRound, sealBlock.Seal.Round)

	h := s.newHeight(parent.number+1, pool.NewRevealPool(s.tip, sealBlock.Seal), parent.offenders, effects)
	h.round, h.sealFinalization = sealBlock.Seal.Round, parent.Agreement.Decision().Message
	h.addOwnEntry(parent.GetReveal())
	h.replayLog()
	return h
}
