package recovery

import (
	"bytes"
	"fmt"
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// unknownHeight is Log.lostBelowHeight between finding votes lost and learning the height in progress.
const unknownHeight = math.MaxUint64

// Config is what a node finds at its start.
type Config struct {
	Records []*wire.Record
	// IsLogCopied means that the log's files were copied or changed while the node was stopped, so it may be an old one.
	IsLogLost, IsLogCopied bool
	// IsLogPossibleBackup narrows IsLogCopied to recreated files that the operator has not declared current.
	IsLogPossibleBackup bool
	// IsOverridden is the operator's decision to vote in the round that follows Tip, although votes may be lost.
	IsOverridden bool
	// OverrideRefusal says why the operator's override does not apply, or is empty.
	OverrideRefusal string
	PublicKey       chain.MemberKey
	// Tip is the newest stored round.
	Tip *chain.Header
	// CheckpointHeight is a height that is known to be certified, or 0.
	CheckpointHeight uint64
	// Nonce must be unpredictable.
	Nonce uint64
}

// Recovery is the handshake of every start. A member cannot tell an old disk from a current one,
// so it votes only after a quorum has told it the height in progress and its own votes there.
type Recovery struct {
	Log
	override
	nonce   uint64
	answers map[chain.MemberKey]*wire.Message
	// checkpointHeight is Config.CheckpointHeight.
	checkpointHeight uint64
	// isLogCopied and isLogPossibleBackup end with the first handshake.
	isLogCopied, isLogPossibleBackup bool
	// uncheckedHeight is the highest height whose stored round may hold an own vote that an intact log lacks.
	uncheckedHeight uint64
	// awaitsAllMembers is true while the answers are a quorum only with unconfirmed members.
	awaitsAllMembers bool
	// awaitedNames are those of the members whose answers are missing while awaitsAllMembers.
	awaitedNames []string
	isDone       bool
	// isProvisional means that the handshake ended without a quorum of confirmed members, so later rounds may predate the start.
	isProvisional bool
	// doneHeight is the height at which the handshake ended.
	doneHeight uint64
}

// New loads the log.
func New(config Config) *Recovery {
	r := &Recovery{Log: loadLog(config.Records), nonce: config.Nonce, answers: map[chain.MemberKey]*wire.Message{}}
	r.checkpointHeight = config.CheckpointHeight
	r.isLogCopied = config.IsLogCopied
	r.isLogPossibleBackup = config.IsLogPossibleBackup
	r.overrideRefusal = config.OverrideRefusal
	if config.IsOverridden {
		r.overriddenTip = config.Tip
	}

	if len(r.publicKey) == 0 {
		// The releases that name no key did not log the vote that completed a round.
		r.uncheckedHeight = r.startHeight + 1
	} else if !bytes.Equal(r.publicKey, config.PublicKey[:]) {
		r.Log = Log{lostBelowHeight: unknownHeight}
	}
	r.publicKey = config.PublicKey[:]

	// Rounds that were stored without the log may hold a handover, which voids the bound; see ObserveRound.
	firstRoundHeight := r.startHeight + 1
	isBoundVoid := firstRoundHeight <= config.Tip.Height && firstRoundHeight+1 < r.lostBelowHeight
	if config.IsLogLost || isBoundVoid {
		r.lostBelowHeight = unknownHeight
	}
	return r
}

// IsDone reports whether a quorum has answered.
func (r *Recovery) IsDone() bool { return r.isDone }

// IsRecovered reports whether this node, at height, holds every round that it may have served. Its own vote can have
// completed the price height at which the others answered.
func (r *Recovery) IsRecovered(height uint64) bool {
	return r.isDone && !r.IsHistoryMissing(height) && (wire.IsSealHeight(height) || height != r.doneHeight)
}

// AwaitsAllMembers reports whether only the answers of further members, or a timeout, keep the handshake from ending.
func (r *Recovery) AwaitsAllMembers() bool { return r.awaitsAllMembers }

// CanVote reports whether the log holds every vote that this member may have cast at height.
func (r *Recovery) CanVote(height uint64) bool { return r.isDone && !r.HasLostVotes(height) }

// HasLostVotes reports whether votes at height may be lost, or were dropped with their stored round. A height up to the
// checkpoint is decided, and a node that lacks its round may run on an old copy of its disk.
func (r *Recovery) HasLostVotes(height uint64) bool {
	return height <= r.checkpointHeight || !r.IsOverridden() && height < max(r.lostBelowHeight, r.startHeight)
}

// IsHistoryMissing reports whether this node has lost a round that it stored at height or above.
func (r *Recovery) IsHistoryMissing(height uint64) bool {
	return !r.IsOverridden() && height < r.startHeight
}

// IsUnconfirmed reports whether this member's height may have gone back, although it claims no lost votes.
func (r *Recovery) IsUnconfirmed() bool { return r.isLogCopied || r.IsOverridden() && !r.isDone }

// ExplainWait returns why CanVote is false, or "".
func (r *Recovery) ExplainWait(height uint64) string {
	reason := r.findWaitReason(height)
	if !r.isDone && r.hasAnswerAbove(height+2) {
		reason += "; a member reports rounds that no peer has supplied yet: if that persists, fetch them with `oracle restore`"
	}
	if reason != "" && r.overrideRefusal != "" {
		return reason + "; the override is refused: " + r.overrideRefusal
	}
	return reason
}

func (r *Recovery) findWaitReason(height uint64) string {
	switch {
	case r.CanVote(height):
		return ""
	case r.IsHistoryMissing(height):
		return fmt.Sprintf("the stored round of height %d is lost, and no peer has supplied it yet", r.startHeight-1)
	case height <= r.checkpointHeight:
		return fmt.Sprintf("the checkpoint has height %d, and no peer has supplied the rounds up to it yet", r.checkpointHeight)
	case r.awaitsAllMembers:
		return r.explainWaitForAllMembers()
	case !r.HasLostVotes(height):
		return "this node waits for answers from a quorum of members that have not lost their votes"
	case r.lostBelowHeight == unknownHeight:
		return "this member has lost its votes, and waits for answers from a quorum of members that have not"
	default:
		return fmt.Sprintf(
			"this member has lost its votes, and waits until the other members have decided height %d without it",
			r.lostBelowHeight-1,
		)
	}
}

func (r *Recovery) explainWaitForAllMembers() string {
	reason := "the quorum needs members with an override or a copied log, so this node waits a limited time for the state of every member"
	if !r.canTimeOut() {
		reason = "the quorum needs copied logs, and this one may be an old backup, so this node waits for the state of every member " +
			"with its disk intact, unless its operator declares a host move"
	}
	separator := "; it still needs that of "
	for _, name := range r.awaitedNames {
		reason += separator + name
		separator = ", "
	}
	return reason
}

// canTimeOut is false for a possible backup, because a silent member may be the only one that holds the later rounds.
func (r *Recovery) canTimeOut() bool { return !r.isLogPossibleBackup || r.IsOverridden() }

// NeedsAnswers is true during the handshake, and during an override, which adopts the votes in late answers too.
func (r *Recovery) NeedsAnswers() bool { return !r.isDone || r.IsOverridden() }

// NewRequest returns the request for a peer, or nil if its answer counts already.
func (r *Recovery) NewRequest(peer chain.MemberKey, height uint64) *wire.Message {
	if !r.NeedsAnswers() || r.hasConfirmedAnswer(peer, height) || !r.acceptsAnswer(peer) {
		return nil
	}
	return &wire.Message{Height: height, Body: &wire.Message_RecoveryRequest{RecoveryRequest: r.nonce}}
}

// ReceiveAnswer keeps a member's answer, and reports whether it was requested. An answer from
// before this start could name a height below a lost vote.
func (r *Recovery) ReceiveAnswer(peer chain.MemberKey, message *wire.Message) bool {
	isRequested := message.GetRecoveryResponse().GetNonce() == r.nonce && r.acceptsAnswer(peer)
	if isRequested {
		r.answers[peer] = message
	}
	return isRequested
}

func (r *Recovery) acceptsAnswer(peer chain.MemberKey) bool {
	return !r.isDone || r.answers[peer] == nil
}

// GetAnswer returns peer's answer if it is for height, or nil.
func (r *Recovery) GetAnswer(peer chain.MemberKey, height uint64) *wire.RecoveryResponse {
	if answer := r.answers[peer]; answer.GetHeight() == height {
		return answer.GetRecoveryResponse()
	}
	return nil
}

// hasReachedAnswer leaves out a peer that is ahead, so a false height only fails to count.
func (r *Recovery) hasReachedAnswer(peer chain.MemberKey, height uint64) bool {
	answer := r.answers[peer]
	return answer != nil && answer.GetHeight() <= height
}

func (r *Recovery) hasAnswerAbove(height uint64) bool {
	for _, answer := range r.answers {
		if answer.GetHeight() > height {
			return true
		}
	}
	return false
}

// hasCountedAnswer also leaves out a peer that has lost votes, whose height may have gone back.
func (r *Recovery) hasCountedAnswer(peer chain.MemberKey, height uint64) bool {
	return r.hasReachedAnswer(peer, height) && !r.answers[peer].GetRecoveryResponse().GetHasLostVotes()
}

// hasAwaitedAnswer reports whether peer's answer ends the wait for it. A possible backup needs one from an intact disk.
func (r *Recovery) hasAwaitedAnswer(peer chain.MemberKey, height uint64) bool {
	return r.hasCountedAnswer(peer, height) || r.canTimeOut() && r.hasReachedAnswer(peer, height)
}

func (r *Recovery) hasConfirmedAnswer(peer chain.MemberKey, height uint64) bool {
	return r.hasCountedAnswer(peer, height) && !r.answers[peer].GetRecoveryResponse().GetIsUnconfirmed()
}

// Advance ends the handshake once members of quorum weight with intact logs are at height or below, and reports whether
// this call ended it. A quorum that decided height+1 would share an honest member with them, so this member cannot have
// voted above height+1. self is its index in committee, or -1.
//
// Unconfirmed members may all lack the same rounds. If they have a third of the weight, a quorum that needs them
// also needs the answer of every other member, until hasTimedOut; see canTimeOut.
func (r *Recovery) Advance(committee *chain.Committee, self int, height uint64, hasTimedOut bool) bool {
	if r.isDone {
		return false
	}

	sumWeights := func(countsSelf bool, countsPeer func(chain.MemberKey, uint64) bool) (weight uint64) {
		for index, member := range committee.Members {
			if index == self && countsSelf || countsPeer(member.PublicKey, height) {
				weight += member.Weight
			}
		}
		return weight
	}
	isIntact := !r.HasLostVotes(height)
	countedWeight := sumWeights(isIntact, r.hasCountedAnswer)
	confirmedWeight := sumWeights(isIntact && !r.isLogCopied, r.hasConfirmedAnswer)
	hasQuorum := committee.IsQuorum(countedWeight)
	hasConfirmedQuorum := committee.IsQuorum(confirmedWeight)
	hasAllAnswers := sumWeights(true, r.hasAwaitedAnswer) == committee.TotalWeight()

	isComplete := !committee.ReachesThird(countedWeight-confirmedWeight) || hasAllAnswers && (r.canTimeOut() || r.hasPendingAnswers(height))
	if r.IsOverridden() {
		// No answer returns the frozen set, on which a fast finality may rest. After the timeout, every member
		// has this round confirmed before it stores it.
		isComplete = hasAllAnswers && r.hasPendingAnswers(height) && wire.IsSealHeight(height)
	}
	r.isDone = hasQuorum && (isComplete || hasTimedOut && r.canTimeOut())
	r.isProvisional = r.IsOverridden() || !hasConfirmedQuorum
	r.awaitsAllMembers = hasQuorum && !r.isDone
	r.awaitedNames = r.listAwaitedNames(committee, self, height)
	if r.isDone {
		r.finishHandshake(height)
	}
	return r.isDone
}

func (r *Recovery) listAwaitedNames(committee *chain.Committee, self int, height uint64) (names []string) {
	for index, member := range committee.Members {
		if index != self && !r.hasAwaitedAnswer(member.PublicKey, height) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return r.listSilentPendingNames(height)
	}
	return names
}

func (r *Recovery) finishHandshake(height uint64) {
	r.doneHeight = height
	r.isLogCopied = false
	r.isLogPossibleBackup = false
	if r.IsOverridden() {
		r.abandonMissingHistory()
	} else if r.lostBelowHeight == unknownHeight {
		highestLostHeight := height + 1
		r.lostBelowHeight = highestLostHeight + 1
		r.Append(r.newStartRecord())
	}
}

// MarkVotesLost records proof that the log lacks a vote. Without an override it repeats the count without this member.
func (r *Recovery) MarkVotesLost() {
	if !r.IsOverridden() {
		r.isDone = false
	}
	if r.lostBelowHeight != unknownHeight {
		r.lostBelowHeight = unknownHeight
		r.Append(r.newStartRecord())
	}
}

// CoversStoredRound reports whether an intact log holds this member's vote for a round of height that was stored before the start.
func (r *Recovery) CoversStoredRound(height uint64) bool {
	return height > max(r.startHeight, r.uncheckedHeight)
}

// CheckCertificate finds an old copy of the log by a vote that it lacks. self is this member's index in the round's committee, or -1.
func (r *Recovery) CheckCertificate(round *chain.Round, self int) {
	if r.lacksVote(round, self) {
		r.MarkVotesLost()
	}
}

// ObserveRound checks a round that extends the chain. self is this member's index in its committee, or -1.
func (r *Recovery) ObserveRound(round *chain.Round, self int) {
	if r.IsOverridden() {
		r.endOverride(&round.Header)
	}
	if !r.isDone || r.isProvisional {
		r.CheckCertificate(round, self)
	}
	// The answers bound only their own committee's height. The next one may be far ahead.
	if round.Header.IsHandover() && round.Header.Height+1 < r.lostBelowHeight {
		r.MarkVotesLost()
	}
}
