package recovery

import (
	"fmt"
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// unknownHeight is Log.lostBelowHeight between finding votes lost and learning the height in progress.
const unknownHeight = math.MaxUint64

// Recovery is the handshake of every start. A member cannot tell an old disk from a current one,
// so it votes only after a quorum has told it the height in progress and its own votes there.
type Recovery struct {
	Log
	nonce        uint64
	isOverridden bool
	// overriddenHeight is the height at which an overridden handshake ended, or 0.
	overriddenHeight uint64
	isDone           bool
	answers          map[chain.MemberKey]*wire.Message
}

// New loads the log. height follows the stored rounds, and nonce must be unpredictable. isOverridden is the operator's decision to
// disregard the votes that are found lost until the handshake ends.
func New(records []*wire.Record, isLogLost, isOverridden bool, height, nonce uint64) *Recovery {
	r := &Recovery{Log: loadLog(records), nonce: nonce, isOverridden: isOverridden, answers: map[chain.MemberKey]*wire.Message{}}

	// Rounds that were stored without the log may hold a handover, which voids the bound; see ObserveRound.
	isBoundVoid := r.startHeight < r.lostBelowHeight && r.startHeight < height
	if isLogLost || isBoundVoid {
		r.lostBelowHeight = unknownHeight
	}
	if isOverridden {
		r.startHeight = 0
		r.lostBelowHeight = 0
	}
	return r
}

// IsDone reports whether a quorum has answered.
func (r *Recovery) IsDone() bool { return r.isDone }

// CanVote reports whether the log holds every vote that this member may have cast at height.
func (r *Recovery) CanVote(height uint64) bool { return r.isDone && !r.HasLostVotes(height) }

// HasLostVotes reports whether votes at height may be lost, or were dropped with their stored round.
func (r *Recovery) HasLostVotes(height uint64) bool {
	return height < r.lostBelowHeight || r.IsHistoryMissing(height)
}

// IsHistoryMissing reports whether this node has lost a round that it stored at height or above.
func (r *Recovery) IsHistoryMissing(height uint64) bool { return height < r.startHeight }

// ExplainWait returns why CanVote is false, or "".
func (r *Recovery) ExplainWait(height uint64) string {
	switch {
	case r.IsHistoryMissing(height):
		return fmt.Sprintf("the stored round of height %d is lost, and no peer has supplied it yet", r.startHeight-1)
	case r.lostBelowHeight == unknownHeight:
		return "this member has lost its votes, and waits for answers from a quorum of members that have not"
	case height < r.lostBelowHeight:
		return fmt.Sprintf(
			"this member has lost its votes, and waits until the other members have decided height %d without it",
			r.lostBelowHeight-1,
		)
	case !r.isDone:
		return "this node waits for answers from a quorum of members that have not lost their votes"
	default:
		return ""
	}
}

// NewRequest returns the request for a peer, or nil if its answer counts already.
func (r *Recovery) NewRequest(peer chain.MemberKey, height uint64) *wire.Message {
	if r.isDone || r.hasCountedAnswer(peer, height) {
		return nil
	}
	return &wire.Message{Height: height, Body: &wire.Message_RecoveryRequest{RecoveryRequest: r.nonce}}
}

// ReceiveAnswer keeps a member's answer, and reports whether it was requested. An answer from
// before this start could name a height below a lost vote.
func (r *Recovery) ReceiveAnswer(peer chain.MemberKey, message *wire.Message) bool {
	isRequested := message.GetRecoveryResponse().GetNonce() == r.nonce && (!r.isDone || r.answers[peer] == nil)
	if isRequested {
		r.answers[peer] = message
	}
	return isRequested
}

// GetAnswer returns peer's answer if it is for height, or nil. An answer that arrives after a quorum's holds the same
// lost votes, and must not undo an override.
func (r *Recovery) GetAnswer(peer chain.MemberKey, height uint64) *wire.RecoveryResponse {
	if answer := r.answers[peer]; answer.GetHeight() == height && height != r.overriddenHeight {
		return answer.GetRecoveryResponse()
	}
	return nil
}

// hasCountedAnswer leaves out a peer that is ahead, so a false height only fails to count, and one
// that has lost votes, whose height may have gone back.
func (r *Recovery) hasCountedAnswer(peer chain.MemberKey, height uint64) bool {
	answer := r.answers[peer]
	return answer != nil && answer.GetHeight() <= height && !answer.GetRecoveryResponse().GetHasLostVotes()
}

// Advance ends the handshake once members of quorum weight with intact logs are at height or below.
// A quorum that decided height+1 would share an honest member with them, so this member cannot have
// voted above height+1. self is its index in committee, or -1.
func (r *Recovery) Advance(committee *chain.Committee, self int, height uint64) {
	if r.isDone {
		return
	}

	var weight uint64
	for index, member := range committee.Members {
		isIntactSelf := index == self && !r.HasLostVotes(height)
		if isIntactSelf || r.hasCountedAnswer(member.PublicKey, height) {
			weight += member.Weight
		}
	}
	r.isDone = committee.IsQuorum(weight)

	if r.isDone && r.isOverridden {
		r.overriddenHeight = height
	}
	if r.isDone && r.lostBelowHeight == unknownHeight {
		highestLostHeight := height + 1
		r.lostBelowHeight = highestLostHeight + 1
		r.Append(r.newStartRecord())
	}
}

// MarkVotesLost records proof that the log lacks a vote, and repeats the count without this member.
func (r *Recovery) MarkVotesLost() {
	isOverridden := r.isOverridden && !r.isDone
	if isOverridden || r.lostBelowHeight == unknownHeight {
		return
	}

	r.lostBelowHeight = unknownHeight
	r.isDone = false
	r.Append(r.newStartRecord())
}

// ObserveRound checks a round that extends the chain. self is this member's index in its committee, or -1.
func (r *Recovery) ObserveRound(round *chain.Round, self int) {
	height := round.Header.Height
	// An old copy of the disk shows in a certificate with a vote that the log should hold.
	hasUnloggedVote := !r.isDone && height >= r.startHeight && height > r.highestVoteHeight && round.Certificate.Signers.Has(self)
	// The answers bound only their own committee's height. The next one may be far ahead.
	isBoundVoid := round.Header.IsHandover() && height+1 < r.lostBelowHeight
	if hasUnloggedVote || isBoundVoid {
		r.MarkVotesLost()
	}
}
