package recovery

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// override is the operator's decision to vote in one round. The log never holds it: it keeps the loss until that round is stored.
type override struct {
	// overriddenTip is the parent of that round, or nil.
	overriddenTip *chain.Header
	// overrideRefusal says why an override does not apply, or is empty.
	overrideRefusal string
	// pendingKeys are the other members of the committee that is pending at overriddenTip.
	pendingKeys []chain.MemberKey
}

// AwaitPendingMembers adds the members of pending to those that an override waits for. One that has lost its votes can
// vote right after the handover only if it was answered before that round's seal.
func (r *Recovery) AwaitPendingMembers(pending *chain.Committee) {
	r.pendingKeys = nil
	for _, member := range pending.Members {
		if !bytes.Equal(member.PublicKey[:], r.publicKey) {
			r.pendingKeys = append(r.pendingKeys, member.PublicKey)
		}
	}
}

// hasPendingAnswers leaves out a member without its votes that is behind, because it cannot count answers from height yet.
func (r *Recovery) hasPendingAnswers(height uint64) bool {
	return !slices.ContainsFunc(r.pendingKeys, func(key chain.MemberKey) bool {
		return !r.hasCountedAnswer(key, height) && r.GetAnswer(key, height) == nil
	})
}

// IsOverridden reports whether this member votes in the round in progress, whatever it has lost.
func (o *override) IsOverridden() bool { return o.overriddenTip != nil }

// AcceptsCertificates is false for a peer that may have decided a seal from lost votes, once this member may have
// voted for a new one. Members on two seals could never decide the price height.
func (r *Recovery) AcceptsCertificates(peer chain.MemberKey, height uint64) bool {
	return !r.IsOverridden() || !r.isDone || !wire.IsSealHeight(height) || r.hasReachedAnswer(peer, height)
}

// abandonMissingHistory gives up the stored rounds that no peer has supplied, and the records that follow them.
func (r *Recovery) abandonMissingHistory() {
	sealHeight := r.overriddenTip.Height + 1
	if r.startHeight > sealHeight {
		r.lostBelowHeight = unknownHeight
		r.AbandonBranch(sealHeight, r.overriddenTip.Hash())
	}
}

// endOverride forgets the loss if this member has voted for the round of header. Otherwise that round may predate the loss.
func (r *Recovery) endOverride(header *chain.Header) {
	r.overriddenTip = nil
	if r.isDone && r.highestVoteHeight == header.Height {
		r.lostBelowHeight = 0
		return
	}

	r.overrideRefusal = fmt.Sprintf("a peer holds the later round %d", header.Round)
	r.isDone = false
}
