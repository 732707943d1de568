package replica

import (
	"cmp"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxRejoinRetransmissions bounds how long a member stays passive after it was behind: the last round to fetch, and the one in progress.
const maxRejoinRetransmissions = 2

// isBehind reports whether an honest member is more than the window ahead.
func (r *Replica) isBehind() bool {
	return r.members.IsHonestMemberAbove(r.current.number + r.getWindowHeightCount())
}

// advanceRejoin keeps a member that was behind passive until it is between rounds. Its late commit would split the frozen sets,
// and the delayed round would make it late again. It rejoins earlier if the round in progress needs it, or may.
func (r *Replica) advanceRejoin() {
	switch {
	case r.isBehind():
		r.rejoinAt = r.clock.Now + maxRejoinRetransmissions*r.members.Timing.Retransmission
	case r.rejoinAt == 0:
	case !r.hasTickQuorum() || r.clock.HasReached(r.rejoinAt) || r.isNeededForQuorum():
		r.rejoinAt = 0
	default:
		r.clock.ScheduleAt(r.rejoinAt)
	}
}

// isNeededForQuorum reports whether the other voting members are no quorum. Faulty members can hide that until rejoinAt.
func (r *Replica) isNeededForQuorum() bool {
	others := r.members.FindResponsive(r.tip.Header.Round).Intersect(r.members.Others)
	return !r.members.Committee.IsQuorum(r.members.Committee.SumWeights(others))
}

func (r *Replica) advanceSync() {
	var delay time.Duration
	// A voting member usually decides by itself moments after its fastest peers.
	if r.isVoting() {
		delay = r.members.Timing.Unit
	}

	// Non-members matter only to a node whose committee is gone, or may have forgotten rounds.
	needsNonMembers := sync.OnceValue(func() bool {
		return !r.isCaughtUp || !r.hasResponsiveQuorum() || r.isLagProven() || r.isUnfencedByClocksAlone()
	})
	if r.loadTipHistory() {
		r.resumeAfterSync()
	}
	r.updateJumpRanges()
	r.syncClient.Advance(r.members, r.tip.Header.Height+heightsPerRound, delay, needsNonMembers)

	r.syncServer.StoredHeight = r.storedHeight
	r.syncServer.ObserveTip(&r.tip)
	r.syncServer.IsRoundInProgress = r.isRoundInProgress()
	r.syncServer.IsRoundStalled = r.syncServer.IsRoundInProgress && !r.hasResponsiveQuorum()
}

// isRoundInProgress is true from the own commit, or the decision of the seal, until publication.
func (r *Replica) isRoundInProgress() bool {
	return r.current.signing.HasCommitted() || !r.current.pool.IsSeal()
}

// hasResponsiveQuorum reports whether members of quorum weight have ticked the round before the tick quorum.
func (r *Replica) hasResponsiveQuorum() bool {
	previousRound := max(r.pacer.TickQuorum(), 1) - 1
	return r.members.Committee.IsQuorum(r.responsiveToTicks.find(r.members, previousRound).weight)
}

func (r *Replica) updateJumpRanges() {
	r.syncClient.ObserveTip(&r.tip)
	r.syncClient.JumpRange, r.syncClient.FallbackRange, r.syncClient.UncappedRange = r.getJumpRanges()
	r.syncClient.SetJumpPolicy(r.chooseJumpPolicy())
}

func (r *Replica) chooseJumpPolicy() blocksync.JumpPolicy {
	switch {
	case r.awaitsFirstRound():
		return blocksync.JumpNever
	// The only node that is ahead may lack the round after the tip. A short jump forgoes transcripts, so it needs a blocked restart.
	case r.isHandoverProven() || r.isLagProven() && r.restarts.requester.Requested != 0:
		return blocksync.JumpAlways
	default:
		return blocksync.JumpIfQuorumLacks
	}
}

// getJumpRanges returns empty ranges unless the History has a history tree, which a gap needs, and the tip is its newest round.
func (r *Replica) getJumpRanges() (ordinary, fallback, uncapped verification.JumpRange) {
	if _, isProver := r.config.History.(blocksync.Prover); !isProver || r.storedHeight != r.tip.Header.Height {
		return ordinary, fallback, uncapped
	}
	checkpointHeight := r.config.Checkpoint.GetHeight(&r.tip)
	minJumpRounds := cmp.Or(r.config.MinJumpRounds, blocksync.GetMinJumpRounds(len(r.tip.Committee.Pairs)))
	return verification.NewJumpRange(r.storedHeight, checkpointHeight, minJumpRounds),
		verification.NewFallbackRange(r.storedHeight, checkpointHeight), verification.NewFallbackRange(r.storedHeight, 0)
}

func (r *Replica) getKnownChain() verification.Chain {
	return verification.Chain{
		JumpRange:    r.syncClient.JumpRange,
		Tip:          r.tip,
		Verifier:     r.config.Verifier,
		GetCommittee: func(hash chain.Hash) *chain.Committee { return r.documents.byHash[hash] },
		CheckHeader:  r.config.CheckRetiredKeys,
	}
}

// publishJump moves the tip to the verified round of result.
func (r *Replica) publishJump(result verification.Result) {
	synced, committee := result.Rounds[0], r.tip.Committee
	if !r.truncateBelowJump(result.Jump) {
		return
	}
	for _, committee = range append([]*chain.Committee{committee}, result.Succession.Committees...) {
		r.addDocument(committee)
		r.documents.wasMember = r.documents.wasMember || committee.FindMember(r.key) >= 0
	}
	r.addDocument(synced.Next)
	if synced.Pending != nil {
		r.addDocument(synced.Pending)
	}
	r.moveTipAcrossGap(result.Jump, committee, synced.Next)
	r.resumeAfterSync()
}

// moveTipAcrossGap stores the round of jump, which committee has signed, and which names next.
func (r *Replica) moveTipAcrossGap(jump *verification.Jump, committee, next *chain.Committee) {
	r.output.Rounds = append(r.output.Rounds, Published{Round: jump.Round, Jump: jump})
	r.tipRound, r.storedHeight = jump.Round, jump.Round.Header.Height
	r.tip = chain.NewTip(r.config.Genesis, jump.Round, committee, next)
}

func (r *Replica) receiveSyncResponse(p *peers.Peer, response *wire.SyncResponse) {
	// An earlier response of this step may have moved the tip.
	r.updateJumpRanges()
	r.applySyncResult(r.syncClient.Receive(r.members, p, response, r.getKnownChain()))
}

func (r *Replica) applySyncResult(result verification.Result) {
	if result.Jump != nil {
		r.publishJump(result)
		return
	}
	if result.Fork != nil {
		r.output.Forks = append(r.output.Forks, Fork{Own: r.tipRound, Other: result.Fork})
	}
	if len(result.Rounds) == 0 {
		return
	}

	// Only faulty members may hold the decision of the round in progress, and the others may be no quorum without this one.
	if first := result.Rounds[0].Round; r.isVoting() && first.IsCertified() && !r.members.IsHonestMemberAbove(first.Header.Height) {
		decision := wire.NewCertificate(&first.Certificate, first.Header.Hash())
		r.members.SendToMembers(r.members.Others, wire.NewCertificateMessage(first.Header.Height, decision))
	}

	for _, synced := range result.Rounds {
		r.addDocument(synced.Next)
		if synced.Pending != nil {
			r.addDocument(synced.Pending)
		}
		// A response may omit the transcript, and the log's reset then drops this member's only copy.
		if synced.Transcript == nil {
			synced.Transcript = r.findTranscript(&synced.Round.Header)
		}
		r.publish(Published{Round: synced.Round, Transcript: synced.Transcript})
	}
	r.resumeAfterSync()
}

// findTranscript returns the inputs of a certified round of the window if they are held, or nil.
func (r *Replica) findTranscript(header *chain.Header) *chain.Transcript {
	if h := r.findHeight(header.Height); h != nil {
		return h.pool.FindTranscript(header)
	}
	return nil
}

func (r *Replica) resumeAfterSync() {
	r.enterSealHeight()
	if r.pacer.OwnTick() >= r.tip.MinRound() && !r.isBehind() {
		r.requestState()
	}
}
