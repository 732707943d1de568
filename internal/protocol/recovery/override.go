package recovery

import (
	"bytes"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// override is the operator's decision to vote in one round. The log never holds it: it keeps the loss until that round is stored.
type override struct {
	// overriddenTip is the parent of that round, or nil.
	overriddenTip *chain.Header
	// overrideRefusal says why an override does not apply, or is empty.
	overrideRefusal string
	// pendingMembers are the other members of the committee that is pending during the handshake.
	pendingMembers []chain.Member
}

// NeedsPendingAnswers reports whether the handshake also waits for the members of a pending committee.
func (r *Recovery) NeedsPendingAnswers(height uint64) bool {
	return !r.isDone && (r.IsOverridden() && wire.IsSealHeight(height) || !r.canTimeOut())
}

// AwaitPendingMembers adds the members of pending to those that the handshake waits for. They may hold the rounds that a backup
// lacks. One that has lost its votes can vote right after an overridden handover only if it was answered before that round's seal.
func (r *Recovery) AwaitPendingMembers(pending *chain.Committee) {
	r.pendingMembers = r.pendingMembers[:0]
	for _, member := range pending.Members {
		if !bytes.Equal(member.PublicKey[:], r.publicKey) {
			r.pendingMembers = append(r.pendingMembers, member)
		}
	}
}

// ClearPendingMembers ends that wait once no committee is pending.
func (r *Recovery) ClearPendingMembers() { r.pendingMembers = nil }

// listSilentPendingNames includes a member without its votes that is behind, because it cannot count answers from height yet.
// A possible backup includes that member at any height, because its intact disk may hold the later rounds.
func (r *Recovery) listSilentPendingNames(height uint64) (names []string) {
	for _, member := range r.pendingMembers {
		if !r.hasCountedAnswer(member.PublicKey, height) && (!r.canTimeOut() || r.GetAnswer(member.PublicKey, height) == nil) {
			names = append(names, member.Name)
		}
	}
	return names
}

func (r *Recovery) hasPendingAnswers(height uint64) bool {
	return len(r.listSilentPendingNames(height)) == 0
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
