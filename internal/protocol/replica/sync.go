package replica

import (
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxRejoinRetransmissions bounds how long a member stays passive after it was behind: the last round to fetch, and the one in progress.
const maxRejoinRetransmissions = 2

// isBehind reports whether an honest member is more than a round ahead.
func (r *Replica) isBehind() bool {
	return r.members.IsHonestMemberAbove(r.current.number + maxBufferedHeights)
}

// advanceRejoin keeps a member that was behind passive until it is between rounds. Its late commit would split the frozen sets,
// and the delayed round would make it late again. It rejoins earlier if the round in progress needs it, or may.
func (r *Replica) advanceRejoin() {
	switch {
	case r.isBehind():
		r.rejoinAt = r.clock.Now + maxRejoinRetransmissions*r.members.Timing.Retransmission
	case r.rejoinAt == 0:
	case !r.hasPulsed() || r.clock.HasReached(r.rejoinAt) || r.isNeededForQuorum():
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

	// Outsiders matter only to a node whose committee is gone.
	needsOutsiders := sync.OnceValue(func() bool {
		return !r.isCaughtUp || !r.hasResponsiveQuorum()
	})
	r.syncClient.Advance(r.members, r.tip.Header.Height+heightsPerRound, delay, needsOutsiders)

	r.syncServer.StoredHeight = r.storedHeight
	r.syncServer.ObserveTip(&r.tip)
	r.syncServer.IsRoundInProgress = r.isRoundInProgress()
	r.syncServer.IsRoundStalled = r.syncServer.IsRoundInProgress && !r.hasResponsiveQuorum()
}

// isRoundInProgress is true from the own commit, or the decision of the seal, until publication.
func (r *Replica) isRoundInProgress() bool {
	return r.current.signing.HasCommitted() || !r.current.pool.IsSeal()
}

// hasResponsiveQuorum reports whether members of quorum weight have ticked the round before the pulse.
func (r *Replica) hasResponsiveQuorum() bool {
	previousRound := max(r.pacer.Pulse(), 1) - 1
	committee := r.members.Committee
	return committee.IsQuorum(committee.SumWeights(r.members.FindResponsive(previousRound)))
}

func (r *Replica) receiveSyncResponse(p *peers.Peer, response *wire.SyncResponse) {
	known := verification.Chain{
		Tip:          r.tip,
		Verifier:     r.config.Verifier,
		GetCommittee: func(hash chain.Hash) *chain.Committee { return r.documents.byHash[hash] },
	}
	result := r.syncClient.Receive(r.members, p, response, known)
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
			synced.Transcript = r.current.pool.FindTranscript(&synced.Round.Header)
		}
		r.publish(Published{Round: synced.Round, Transcript: synced.Transcript})
	}

	r.enterSealHeight()
	if r.pacer.OwnTick() >= r.tip.MinRound() && !r.isBehind() {
		r.requestState()
	}
}
