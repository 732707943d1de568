// Package signing is the only path from a node to its key and its write-ahead log. Its State joins the pool, the
// voting rules and the fence, and enforces the rules between them: one commit per round, a reveal only after the commits
// are fixed, no signature where an earlier process may have signed, and a synced log record before each message that depends on it.
// It sees no clock. Package replica decides when to call it, and to whom its messages go.
package signing

import (
	"bytes"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/migration/votelog"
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
	Records    []*wire.Record
	IsLogLost  bool
	Checkpoint Checkpoint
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
	// slots holds the seal heights of the window, from that after the tip. Only they and their price heights may sign.
	slots []*Height
	// recentHeaders ends with the tip's. stamp is that of the first slot.
	recentHeaders []*chain.Header
	stamp         uint64
	// highestRound is the highest round of the tip, and of a block of the window that is sealed or has an own vote.
	highestRound uint64
	// lateHandoverRestart is the lowest restart that FenceLateHandover allows, or 0.
	lateHandoverRestart uint64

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

// NewState loads the log of a node whose stored rounds end at tip. It needs SetTip and OpenSlot before any other call
// but FindLoggedIncarnation.
func NewState(config Config, tip chain.Tip) *State {
	records := config.Records
	config.Records = nil
	s := &State{config: config, tip: tip}
	s.log.publicKey, s.log.isReplaced, s.log.isScopeUnwritten = config.Signer.PublicKey(), true, true

	start := findStart(records).GetStart()
	switch key := start.GetPublicKey(); {
	case config.IsLogLost || len(key) > 0 && !bytes.Equal(key, s.log.publicKey[:]):
		start = nil
		s.markLogLost()
	case start.GetStamp() == 0:
		s.migrateFormat1Log(records)
	default:
		s.log.load(records)
	}
	config.Fence.LoadTickBound(start.GetTickBound())
	s.log.tickBound = config.Fence.GetTickBoundToLog()
	return s
}

// migrateFormat1Log starts the log of the instance after the tip from records, a log of format 1 or an unused one.
func (s *State) migrateFormat1Log(records []*wire.Record) {
	s.log.startInstance(&s.tip)
	s.log.restartCommitteeHash = s.tip.Committee.Hash()
	obligations := votelog.ReadObligations(records, findStart(records), &s.tip, s.config.Verifier)
	s.log.isClosed, s.log.ballot = obligations.IsClosed, obligations.Ballot
	if obligations.IsLost {
		s.markLogLost()
	}
}

// FindLoggedIncarnation returns the incarnation of the log if that follows parent, or 0. Only the log holds a restart on a certified base.
func (s *State) FindLoggedIncarnation(parent *chain.Header) uint64 {
	if s.log.parentHash != parent.Hash() {
		return 0
	}
	return s.log.incarnation
}
