package replica

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/restart/policy"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits of one member's messages for a restart that this node has not entered. The member repeats what is dropped.
const (
	maxEarlyRestartCount = 8
	maxEarlyRestartSize  = 512
)

// restarts is a replica's part in the restarts of its committee.
type restarts struct {
	requester policy.Requester
	// instance and pacemaker are nil unless this process has entered an undecided restart.
	instance  *restart.Instance
	pacemaker *policy.Pacemaker
	// early holds, by member, the messages of its highest restart that this node has not entered.
	early map[int][]*wire.RestartMessage
}

// restartEffects implements restart.Effects.
type restartEffects struct {
	*policy.Pacemaker
	height *height
}

func (e restartEffects) ReportConflict(evidence *chain.Evidence) { e.height.ReportConflict(evidence) }

// AcceptDataLoss implements Machine.
func (r *Replica) AcceptDataLoss(committeeHash chain.Hash) { r.signing.AcceptDataLoss(committeeHash) }

func (r *Replica) getSituation() policy.Situation {
	return policy.Situation{Members: r.members, Tip: &r.tip, Stamp: r.signing.GetStamp(), Own: r.newSigningStatus(), Lag: r.getLag()}
}

// advanceRestart requests, enters and decides a restart as far as the rules and the timers allow.
func (r *Replica) advanceRestart() {
	state := &r.restarts
	clock := policy.Clock{
		Horizon:     r.fence.Horizon(),
		GetDueRound: func(minRound uint64) uint64 { return r.pacer.GetDueRound(r.wall, minRound) },
	}
	if incarnation := state.requester.Advance(r.getSituation(), clock); incarnation != 0 {
		r.enterRestart(incarnation)
	}
	// A proof can also arrive after the entry.
	if state.instance == nil || r.isHandoverProven() {
		return
	}

	for _, ballot := range r.signing.ListBallots() {
		state.instance.AddBallot(ballot)
	}
	if !r.current.pool.IsSeal() {
		state.instance.AddReveals(r.current.pool.Arrivals)
	}
	signers, _ := r.getSituation().ClassifyMembers()
	state.pacemaker.Advance(signers, state.requester.GetFetchDeadline(r.members))
	if decision := state.instance.GetDecision(); decision != nil {
		r.incarnations.noteDecision(decision, true)
	}
}

func (r *Replica) enterRestart(incarnation uint64) {
	pacemaker := policy.NewPacemaker(r.members)
	instance := r.signing.EnterRestart(incarnation, restartEffects{Pacemaker: pacemaker, height: r.current})
	if instance == nil {
		return
	}
	pacemaker.Start(instance)
	state := &r.restarts
	state.instance, state.pacemaker = instance, pacemaker
	r.output.Events = append(r.output.Events, Event{Kind: EventRestart, Height: r.current.number, Round: incarnation})

	early := state.early
	state.early = nil
	for member, p := range r.members.Peers {
		for _, message := range early[member] {
			r.receiveRestartMessage(p, message)
		}
	}
}

// leaveEndedRestart follows each move of the tip.
func (r *Replica) leaveEndedRestart() {
	if state := &r.restarts; state.instance != nil && state.instance.Incarnation() != r.signing.GetEnteredRestart() {
		state.instance, state.pacemaker = nil, nil
	}
}

func (r *Replica) receiveRestartMessage(p *peers.Peer, message *wire.RestartMessage) {
	state := &r.restarts
	member, committeeHash := r.members.Committee.FindMember(p.Key), r.members.Committee.Hash()
	switch incarnation := message.GetIncarnation(); {
	case member < 0 || !bytes.Equal(message.GetCommitteeHash(), committeeHash[:]):
		r.reportDrop(wire.DropNonMember)
	case state.instance != nil && incarnation == state.instance.Incarnation():
		state.pacemaker.Receive(member, message)
	case incarnation <= max(r.signing.GetEnteredRestart(), r.tip.Incarnation):
		r.reportDrop(wire.DropOld)
	default:
		r.bufferRestartMessage(member, message)
	}
}

func (r *Replica) bufferRestartMessage(member int, message *wire.RestartMessage) {
	state := &r.restarts
	if state.early == nil {
		state.early = map[int][]*wire.RestartMessage{}
	}
	state.early[member] = slices.DeleteFunc(state.early[member], func(earlier *wire.RestartMessage) bool {
		return earlier.GetIncarnation() < message.GetIncarnation()
	})
	if len(state.early[member]) == maxEarlyRestartCount || proto.Size(message) > maxEarlyRestartSize {
		r.reportDrop(wire.DropFuture)
		return
	}
	state.early[member] = append(state.early[member], message)
}
