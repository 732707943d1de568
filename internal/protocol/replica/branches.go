package replica

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/restart"
)

// leaveDroppedBranch truncates the rounds that the restart of decision has dropped. Sync then fetches the rounds up to its base.
func (r *Replica) leaveDroppedBranch(decision *restart.Ballot) bool {
	base := &decision.Base.Header
	if r.tip.Incarnation <= base.Incarnation && r.tip.Header.Height < base.Height || base.Height == 0 {
		return false
	}
	kept := r.findKeptRound(base, base.Height-heightsPerRound)
	switch {
	case kept == nil:
		return false
	// The keys of the rounds before the checkpoint or the retention may have leaked, so sync must not continue from there.
	case kept.Header.Height < r.config.Checkpoint.Height,
		kept.Header.Height == 0 && base.Height >= verification.MinBranchJumpHeight && r.isInGap(heightsPerRound):
		return r.jumpToBase(decision)
	case !r.truncateChain(kept):
		return false
	}
	r.tip.Incarnation = kept.Header.Incarnation
	r.enterInstance(nil)
	return true
}

// findKeptRound returns the newest round up to maxHeight that can be an ancestor of base. That of height 0 has the genesis header.
// It returns nil if that round precedes a handover, unless a gap follows it: no peer can fill the gap below a dropped round.
func (r *Replica) findKeptRound(base *chain.Header, maxHeight uint64) *chain.Round {
	hasGap := false
	for height := min(r.tip.Header.Height, maxHeight); ; height -= heightsPerRound {
		switch stored := r.readRound(height); {
		case stored == nil && r.isInGap(height):
			hasGap, height = true, r.findGapStart(height)
		// A damaged round may be a handover, which the next readable one then shows.
		case stored == nil:
		case height > 0 && (stored.Header.Incarnation > base.Incarnation || !stored.IsCertified() && !stored.Header.IsHandover()):
		case hasGap || stored.Header.NextCommitteeHash == r.tip.Committee.Hash():
			return stored
		default:
			return nil
		}
	}
}

// truncateBelowJump drops the rounds that cannot precede jump, whose restart is unknown. It reports whether the jump can follow.
func (r *Replica) truncateBelowJump(jump *verification.Jump) bool {
	first := jump.GetFirstHeader()
	maxHeight := min(first.Height-heightsPerRound, jump.Round.Header.Height-verification.MinBranchJumpHeight)
	if r.tip.Header.Height <= maxHeight {
		return true
	}
	// The driver truncates before it stores this step's rounds.
	kept := r.findKeptRound(first, maxHeight)
	return len(r.output.Rounds) == 0 && kept != nil && r.truncateChain(kept)
}

// isInGap reports whether the round of height is pruned, skipped or unlinked. An absent round outside a gap is damaged.
func (r *Replica) isInGap(height uint64) bool {
	prover, isProver := r.config.History.(blocksync.Prover)
	return isProver && prover.IsInGap(height)
}

// findGapStart returns the first height of the run of missing rounds that contains height, or else height.
func (r *Replica) findGapStart(height uint64) uint64 {
	if prover, isProver := r.config.History.(blocksync.Prover); isProver {
		return prover.FindGapStart(height)
	}
	return height
}

// readRoundOrEarlier is readRound, but returns the round before a gap that contains height. That keeps a bisection monotonic.
func (r *Replica) readRoundOrEarlier(height uint64) *chain.Round {
	if stored := r.readRound(height); stored != nil {
		return stored
	}
	return r.readRound(r.findGapStart(height) - heightsPerRound)
}

// jumpToBase makes the base of decision the tip, without a link to the stored rounds. It relies only on the tip's committee.
func (r *Replica) jumpToBase(decision *restart.Ballot) bool {
	const minDistance = heightsPerRound * verification.MinFallbackRounds
	header, restarted := &decision.Base.Header, r.tip
	restarted.Incarnation = decision.Incarnation
	checkpointHeight := r.config.Checkpoint.GetHeight(&restarted)
	passesCheckpoint := checkpointHeight != 0 && header.Height > checkpointHeight
	_, isProver := r.config.History.(blocksync.Prover)
	if !isProver || passesCheckpoint || header.Height < minDistance || header.NextCommitteeHash != restarted.Committee.Hash() {
		return false
	}

	committee := r.requireDocument(header.CommitteeHash)
	if committee == nil {
		r.incarnations.decision = decision
		return false
	}
	if !r.signing.GetChain().VerifyBase(decision, committee) {
		return false
	}
	base, kept := decision.GetStorableBase(), r.findKeptRound(header, header.Height-minDistance)
	if base == nil || kept == nil || !r.truncateChain(kept) {
		return false
	}
	r.moveTipAcrossGap(&verification.Jump{Round: base, IsUnproven: true}, committee, restarted.Committee)
	r.bases.add(base)
	r.enterIncarnation(decision, false)
	return true
}
