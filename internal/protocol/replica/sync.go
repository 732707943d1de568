package replica

import (
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// isBehind reports whether an honest member is more than a round ahead.
func (r *Replica) isBehind() bool {
	return r.members.IsHonestMemberAbove(r.current.number + maxBufferedHeights)
}

func (r *Replica) advanceSync() {
	var delay time.Duration
	// A voting member usually decides by itself moments after its fastest peers.
	if r.isVoting() {
		delay = r.members.Timing.Unit
	}

	// Outsiders matter only to a node whose committee is gone.
	needsOutsiders := sync.OnceValue(func() bool {
		return !r.recovery.IsDone() || !r.hasResponsiveQuorum()
	})
	r.syncClient.Advance(r.members, r.tip.Header.Height+heightsPerRound, delay, needsOutsiders)

	r.syncServer.StoredHeight = r.storedHeight
	r.syncServer.IsRoundInProgress = r.current.signing.HasCommitted() || !r.current.pool.IsSeal()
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
	if first := result.Rounds[0].Round; r.isVoting() && !r.members.IsHonestMemberAbove(first.Header.Height) {
		decision := wire.NewCertificate(&first.Certificate, first.Header.Hash())
		r.members.SendToMembers(r.members.Others, wire.NewCertificateMessage(first.Header.Height, decision))
	}

	for _, synced := range result.Rounds {
		r.addDocument(synced.Next)
		if synced.Pending != nil {
			r.addDocument(synced.Pending)
		}
		r.publish(Published{Round: synced.Round, Transcript: synced.Transcript})
	}

	r.decided = [heightsPerRound]*height{}
	r.enterSealHeight()
	if r.pacer.OwnTick() > r.tip.Header.Round && !r.isBehind() {
		r.requestState()
	}
}
