package signing

import (
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Effects receives what a height signs and learns. The caller syncs binding State.TakeWrites before it sends any message.
type Effects interface {
	// SendVote gets an own vote, whose record is among the writes.
	SendVote(vote *wire.Vote)
	// ForwardCertificate gets each new, verified certificate.
	ForwardCertificate(certificate *wire.Certificate)
	// ReportEvidence gets two conflicting commits, which are verified.
	ReportEvidence(evidence *chain.Evidence)
	// ReportConflict gets two conflicting votes, which are not verified.
	ReportConflict(evidence *chain.Evidence)
	ReportDrop(reason string)
}

// Height holds what this node has signed and verified at one height.
type Height struct {
	Pool      *pool.Pool
	Agreement *consensus.Instance

	state           *State
	tip             chain.Tip
	number          uint64
	excludedMembers chain.Bitmap
	// self is this node's member index, or -1.
	self int

	// price is the next height of a seal height, once it is entered.
	price *Height
	// ownCommit is this member's only commit of the round, with its opening. It is nil at a price height.
	ownCommit *wire.OwnCommit
	// ownEntry is the own commit or reveal, if Pool has accepted it.
	ownEntry     []byte
	loggedBlocks map[chain.Hash]bool

	// These are set only at a price height. round is the seal's.
	round            uint64
	sealFinalization *wire.Certificate
	// completeBlock counts every sealed member. It is nil until listBallots has built it.
	completeBlock *pool.Block
	// finalized is the highest notarization for which this member has cast finalize, or nil.
	finalized *consensus.Certificate
	// withheldVotes are an earlier process's votes for a handover, which Agreement neither counts nor resends.
	withheldVotes []*wire.Vote
	// isReplayPending means that the log has records of this height, which replayLog restores once the parent is published.
	isReplayPending bool
}

func (s *State) newHeight(tip chain.Tip, number uint64, entries *pool.Pool, excludedMembers chain.Bitmap, effects Effects) *Height {
	h := &Height{
		Pool:            entries,
		state:           s,
		tip:             tip,
		number:          number,
		excludedMembers: excludedMembers,
		self:            s.self,
		loggedBlocks:    map[chain.Hash]bool{},
	}
	h.Agreement = consensus.New(consensus.Config{
		Scope:           s.tip.Scope(),
		Height:          number,
		Committee:       s.tip.Committee,
		Self:            h.self,
		Signer:          s.config.Signer,
		Verifier:        s.config.Verifier,
		GetBlock:        entries.GetBlock,
		GetWaived:       entries.GetWaived,
		CanVote:         h.canSign,
		Effects:         recorder{Effects: effects, height: h},
		ExcludedMembers: excludedMembers,
	})
	return h
}

// canSign is false for an observer, and wherever this member may have signed something that it does not know.
// Only the price height after the tip has blocks, so a later one can only be frozen and nullified.
func (h *Height) canSign() bool {
	s := h.state
	isOpen := slices.ContainsFunc(s.slots, func(seal *Height) bool {
		return h == cmp.Or(seal.price, seal) && max(seal.getMinRound(), h.round) <= s.config.Fence.Horizon()
	})
	return h.self >= 0 && isOpen && !h.isReplayPending && s.GetRefusal() == NoRefusal
}

// getMinRound returns the round of this open seal height if no gap follows the tip.
func (h *Height) getMinRound() uint64 {
	return h.state.tip.MinRound() + (h.number-h.state.tip.SealHeight())/2
}

// Reserve fences later processes out of the slot of this seal height, if this one may sign there. Its commit and votes
// then need no sync. Each of them implies the call, so an earlier one only takes that sync off the path of the price.
func (h *Height) Reserve() {
	if h.Pool.IsSeal() && h.canSign() {
		h.state.log.reserveRound(h.getMinRound())
	}
}

// appendRecord logs something that this member signs or promises at this height. It requires canSign.
func (h *Height) appendRecord(record *wire.Record) {
	h.Reserve()
	h.state.log.appendRecord(record)
}

// HasCommitted reports whether this member has signed a commit at this height, also before a restart.
func (h *Height) HasCommitted() bool { return h.ownCommit != nil }

// GetOwnEntry returns the encoding of the own commit or of the own sealed reveal, or nil.
func (h *Height) GetOwnEntry() []byte { return h.ownEntry }

// Commit signs and logs the commit to report for round, and reports whether the rules allowed it. It sets
// the report's member and salt. GetOwnEntry then returns the commit.
func (h *Height) Commit(round uint64, report chain.Reveal) bool {
	if !h.Pool.IsSeal() || h.HasCommitted() || !h.canSign() || round > h.state.config.Fence.Horizon() {
		return false
	}

	// The fence covers a slot only if no honest commit there is below its stamp.
	if round < h.getMinRound() && round != h.Pool.GetCommitRound() || h.LeavesGapAfterHandover(round) {
		return false
	}

	// MayHandOver relies on this, unless a recent tip has had a pending change.
	if h.state.tip.PendingCommitteeHash().IsZero() && !IsSchedulingRound(h.tip.Genesis, round) {
		report.Approvals = nil
	}
	report.Member = h.self
	h.state.config.ReadRandom(report.Salt[:])
	// A round's timestamp is the median of these times. The cap keeps late samples from lending theirs to
	// prices that other members took when the round was due.
	report.SampledAtMs = min(report.SampledAtMs, h.tip.Genesis.SampleTimeMs(round))

	commit := h.tip.SignCommit(h.state.config.Signer, round, &report)
	h.logCommit(&wire.OwnCommit{Commit: commit.Encode(), Reveal: report.Encode()})
	return true
}

func (h *Height) logCommit(commit *wire.OwnCommit) {
	h.ownCommit, h.state.hasSigned = commit, true
	h.appendRecord(&wire.Record{Height: h.number, Body: &wire.Record_OwnCommit{OwnCommit: commit}})
	h.addOwnEntry(commit.GetCommit())
}

// Freeze fixes and logs this member's set as the entries of members, and reports whether the rules allowed it.
func (h *Height) Freeze(members chain.Bitmap) bool {
	if h.Agreement.Frozen() != nil || !h.canSign() || !h.Pool.Members.Contains(members) {
		return false
	}
	block := h.Pool.Build(members)
	if block == nil {
		return false
	}

	frozen := block.Describe(func(*pool.Entry) bool { return true })
	h.appendRecord(&wire.Record{Height: h.number, Body: &wire.Record_Frozen{Frozen: frozen}})
	h.loggedBlocks[block.Hash] = true
	h.Agreement.Freeze(block)
	return true
}

// GetDecidedBlock returns the final block, or nil if the height is undecided or the block is not held yet.
func (h *Height) GetDecidedBlock() *pool.Block {
	decision := h.Agreement.Decision()
	if decision == nil {
		return nil
	}
	return h.Pool.GetBlock(decision.BlockHash)
}

func (h *Height) addOwnEntry(encoded []byte) {
	entry, _, err := h.Pool.Add(encoded)
	if err == nil && entry.Member == h.self {
		h.ownEntry = encoded
	}
}
