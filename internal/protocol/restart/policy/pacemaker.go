package policy

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// entryGraceUnits cover the amplification of the requests, and then the entries.
const entryGraceUnits = 2

// Pacemaker drives the views of one restart. In view 0 each member votes for the header of its highest ballot.
// Each later view has a leader. Restarts are rare, so every message goes to every member.
type Pacemaker struct {
	members  *peers.Members
	instance *restart.Instance
	fetcher

	enteredAt, repeatAt time.Duration
	// view has started at viewStartAt. View 0 starts with the votes of a quorum.
	view        uint32
	viewStartAt time.Duration
	// proposals holds the newest one of each member.
	proposals []proposal
}

type proposal struct {
	view  uint32
	claim restart.Claim
}

// NewPacemaker returns a pacemaker that needs Start before any other call.
func NewPacemaker(members *peers.Members) *Pacemaker {
	return &Pacemaker{
		members:   members,
		fetcher:   fetcher{retries: map[restart.Claim]*peers.Retry{}, openCounts: make([]int, len(members.Peers))},
		enteredAt: members.Clock.Now,
		proposals: make([]proposal, len(members.Peers)),
	}
}

// Start sets the instance whose restart.Effects use p.
func (p *Pacemaker) Start(instance *restart.Instance) { p.instance = instance }

func (p *Pacemaker) newMessage(body *wire.RestartMessage) *wire.Message {
	committeeHash := p.members.Committee.Hash()
	body.CommitteeHash, body.Incarnation = committeeHash[:], p.instance.Incarnation()
	return &wire.Message{Body: &wire.Message_Restart{Restart: body}}
}

func (p *Pacemaker) broadcast(body *wire.RestartMessage) {
	p.members.SendToMembers(p.members.Others, p.newMessage(body))
}

// SendVote implements restart.Effects.
func (p *Pacemaker) SendVote(vote *wire.Vote) {
	p.broadcast(&wire.RestartMessage{Body: &wire.RestartMessage_Vote{Vote: vote}})
}

// ForwardCertificate implements restart.Effects.
func (p *Pacemaker) ForwardCertificate(certificate *wire.Certificate) {
	p.broadcast(&wire.RestartMessage{Body: &wire.RestartMessage_Certificate{Certificate: certificate}})
}

// ReportDrop implements restart.Effects.
func (p *Pacemaker) ReportDrop(reason string) { p.members.ReportDrop(reason) }

// Receive dispatches a message of member for this restart.
func (p *Pacemaker) Receive(member int, message *wire.RestartMessage) {
	switch body := message.GetBody().(type) {
	case *wire.RestartMessage_Entry:
		if entry, ok := restart.ParseClaim(body.Entry); ok {
			p.instance.ReceiveEntry(member, entry)
		}
	case *wire.RestartMessage_Proposal:
		if claim, ok := restart.ParseClaim(body.Proposal.GetBallot()); ok && body.Proposal.GetView() > p.proposals[member].view {
			p.proposals[member] = proposal{view: body.Proposal.GetView(), claim: claim}
		}
	case *wire.RestartMessage_Vote:
		p.instance.Agreement.ReceiveVote(member, body.Vote)
	case *wire.RestartMessage_Certificate:
		p.instance.Agreement.ReceiveCertificate(member, body.Certificate)
	case *wire.RestartMessage_BallotRequest:
		p.answerRequest(member, body.BallotRequest)
	case *wire.RestartMessage_BallotProof:
		p.receiveProof(member, body.BallotProof)
	default:
		p.ReportDrop(wire.DropMalformed)
	}
}

// Advance votes as far as the rules and the timers allow. The entries of signers are awaited,
// and their proofs until fetchDeadline.
func (p *Pacemaker) Advance(signers chain.Bitmap, fetchDeadline time.Duration) {
	agreement := p.instance.Agreement
	p.repeatState()
	for hasVoted := true; hasVoted && agreement.Decision() == nil; {
		agreement.Advance()
		p.freezeIfDue(signers, fetchDeadline)
		p.enterView()
		hasVoted = p.notarize() || p.nullifyIfDue()
	}
	p.fetchProofs()

	agreement.RenewPairingBudget()
	if agreement.HasPendingVerification() {
		p.members.Clock.WakeAt = p.members.Clock.Now
	}
}

// repeatState sends the own entry, votes and certificates at once, and again for members that have lost them.
func (p *Pacemaker) repeatState() {
	clock := p.members.Clock
	if clock.HasReached(p.repeatAt) {
		p.repeatAt = clock.Now + p.members.Timing.Retransmission
		p.broadcast(&wire.RestartMessage{Body: &wire.RestartMessage_Entry{Entry: p.instance.Entries[p.members.Self].Encode()}})
		for _, message := range p.instance.Agreement.DescribeState() {
			if vote := message.GetVote(); vote != nil {
				p.SendVote(vote)
			} else {
				p.ForwardCertificate(message.GetCertificate())
			}
		}
	}
	clock.ScheduleAt(p.repeatAt)
}

// freezeIfDue waits for more than a quorum's entries. After a loss of disks, one member may be the only holder of a round.
func (p *Pacemaker) freezeIfDue(signers chain.Bitmap, fetchDeadline time.Duration) {
	if p.instance.Agreement.Frozen() != nil {
		return
	}
	highest := p.instance.GetHighestBallot().Rank
	var freezeAt time.Duration
	if !p.instance.FindCoveredMembers(highest).Contains(signers) {
		freezeAt = p.enteredAt + entryGraceUnits*p.members.Timing.Unit
	}
	if slices.ContainsFunc(p.instance.Entries, func(entry *restart.Claim) bool { return entry != nil && entry.Exceeds(highest) }) {
		freezeAt = max(freezeAt, fetchDeadline)
	}

	p.members.Clock.ScheduleAt(freezeAt)
	if p.members.Clock.HasReached(freezeAt) || p.instance.Agreement.View() > 0 {
		p.instance.Freeze()
	}
}

func (p *Pacemaker) enterView() {
	agreement := p.instance.Agreement
	if agreement.View() > p.view {
		p.view, p.viewStartAt = agreement.View(), p.members.Clock.Now
	}
	if p.members.Committee.IsQuorum(agreement.GetTally().VotedWeight) {
		p.members.Clock.SetOnce(&p.viewStartAt)
	}
}

// findLeader returns the first candidate of the current view that has entered the restart, or else the first.
func (p *Pacemaker) findLeader() int {
	committee := p.members.Committee
	candidates := pacemaker.DrawCandidates(committee, committee.Hash(), p.instance.Incarnation(), p.view)
	hasEntered := func(member int) bool { return p.instance.Entries[member] != nil }
	return candidates[max(slices.IndexFunc(candidates, hasEntered), 0)]
}

func (p *Pacemaker) notarize() (hasVoted bool) {
	agreement := p.instance.Agreement
	if agreement.Frozen() == nil || agreement.HasVoted(p.view, chain.Notarize) || agreement.HasVoted(p.view, chain.Nullify) {
		return false
	}
	if p.view == 0 {
		return agreement.Notarize(agreement.Frozen().Hash)
	}

	leader := p.findLeader()
	if leader == p.members.Self {
		p.proposeIfDue()
	}
	proposed := p.proposals[leader]
	if proposed.view != p.view {
		return false
	}
	hasVoted = agreement.Notarize(proposed.claim.BlockHash)
	if !hasVoted {
		p.requireProof(proposed.claim, p.members.NewBitmap(leader))
	}
	return hasVoted
}

// proposeIfDue proposes the highest notarized block, or else the header of the highest ballot. It first waits
// for the certificates that the other members forward, which usually include a finalization.
func (p *Pacemaker) proposeIfDue() {
	proposeAt := p.viewStartAt + p.members.Timing.ForView(p.view).Collection
	p.members.Clock.ScheduleAt(proposeAt)
	if p.proposals[p.members.Self].view == p.view || !p.members.Clock.HasReached(proposeAt) {
		return
	}

	ballot := p.instance.GetHighestBallot()
	if notarization := p.instance.Agreement.Notarization(); notarization != nil && p.instance.GetBallot(notarization.BlockHash) != nil {
		ballot = p.instance.GetBallot(notarization.BlockHash)
	}
	p.proposals[p.members.Self] = proposal{view: p.view, claim: ballot.Claim}
	message := &wire.RestartProposal{View: p.view, Ballot: ballot.Encode()}
	p.broadcast(&wire.RestartMessage{Body: &wire.RestartMessage_Proposal{Proposal: message}})
}

// nullifyIfDue gives a led view the time to collect certificates, to propose and vote, and to fetch one proof.
func (p *Pacemaker) nullifyIfDue() (hasVoted bool) {
	agreement := p.instance.Agreement
	if p.members.Committee.ReachesThird(agreement.GetTally().NullifyWeight) {
		return agreement.Nullify()
	}
	if p.viewStartAt == 0 {
		return false
	}

	timing := p.members.Timing.ForView(p.view)
	failAt := p.viewStartAt + timing.Length
	if p.view > 0 {
		failAt += timing.Collection + timing.Proposal
	}
	p.members.Clock.ScheduleAt(failAt)
	return p.members.Clock.HasReached(failAt) && agreement.Nullify()
}
