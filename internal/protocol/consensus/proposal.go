package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// ReceiveProposal keeps member's first proposal of a view.
func (i *Instance) ReceiveProposal(member int, proposal *wire.Proposal) {
	if proposal.GetView() == 0 || !proposal.GetBlock().IsWellFormed(len(i.config.Committee.Members)) {
		i.config.Host.ReportDrop(wire.DropMalformed)
		return
	}
	if proposal.GetView() < i.view {
		return
	}
	if proposal.GetView() > i.view+viewWindow {
		i.config.Host.ReportDrop(wire.DropFuture)
		return
	}
	l := &i.getView(proposal.GetView()).lottery
	switch t := l.addTicket(member, proposal.GetTicket()); {
	case t == nil:
		i.config.Host.ReportDrop(wire.DropMalformed)
	case t.proposal != nil:
		i.config.Host.ReportDrop(wire.DropDuplicate)
	default:
		t.proposal = proposal.GetBlock()
	}
}

// propose broadcasts a block if this member is the incumbent or holds one of the best tickets.
func (i *Instance) propose(state *viewState, timers deadlines) {
	clock := i.config.Clock
	if state.ownProposal != nil {
		return
	}
	rank := i.findOwnRank(i.view)
	if rank < 0 || rank >= leaderCount && !clock.HasReached(timers.fallbackAt) {
		return
	}
	var block *wire.Block
	switch notarization, ok := i.findProposalParent(); {
	case !ok:
	case notarization == nil:
		block = i.config.Host.BuildProposal(clock.HasReached(timers.proposeAt))
	case i.requireBlock(notarization):
		block = i.config.Host.DescribeBlock(chain.Hash(notarization.GetBlockHash()))
	}
	i.sendProposal(i.view, block)
}

// proposeEarly proposes for the next view while this one is being nullified, which saves a message delay.
func (i *Instance) proposeEarly() {
	next := i.view + 1
	if i.getView(next).ownProposal != nil {
		return
	}
	if rank := i.findOwnRank(next); rank < 0 || rank >= leaderCount {
		return
	}
	if notarization, ok := i.findProposalParent(); ok && notarization == nil {
		i.sendProposal(next, i.config.Host.BuildProposal(false))
	}
}

// findProposalParent returns the notarization that a leader must repeat, as findParent does.
func (i *Instance) findProposalParent() (notarization *wire.Certificate, ok bool) {
	return i.findParent(i.view, func(chain.Hash) bool { return true })
}

// findOwnRank returns the index of this member's ticket among the candidates of view, or -1.
func (i *Instance) findOwnRank(view uint32) int {
	i.drawTicket(view)
	return slices.IndexFunc(i.findCandidates(view), func(t *ticket) bool { return t.member == i.config.Self })
}

// sendProposal does nothing for a nil block.
func (i *Instance) sendProposal(view uint32, block *wire.Block) {
	if block != nil {
		proposal := &wire.Proposal{View: view, Block: block, Ticket: i.drawTicket(view)}
		i.getView(view).ownProposal = proposal
		i.ReceiveProposal(i.config.Self, proposal)
		i.forwardCertificates()
		i.config.Host.Broadcast(i.wrapProposal(proposal))
	}
}

// chooseProposal returns the acceptable proposal of the best candidate. Until its fallback time,
// it waits for a better candidate whose proposal is missing or pending.
func (i *Instance) chooseProposal(timers deadlines) (chain.Hash, bool) {
	for _, t := range i.findCandidates(i.view) {
		if !i.verifyTicket(t, i.view) {
			return i.chooseProposal(timers)
		}
		verdict := Pending
		if t.proposal != nil {
			verdict = i.validateProposal(t.member, t.proposal)
		}
		if verdict == Accepted {
			return chain.Hash(t.proposal.GetHash()), true
		}
		fallbackAt := timers.fallbackAt
		if t.proposal != nil || t.member == i.findIncumbent(i.view) {
			i.isIncumbentLate = i.isIncumbentLate || verdict == Pending && t.member == i.findIncumbent(i.view) && i.config.Clock.HasReached(fallbackAt)
			fallbackAt = timers.lastFallbackAt
		}
		if verdict == Pending && !i.config.Clock.HasReached(fallbackAt) {
			break
		}
	}
	return chain.Hash{}, false
}

func (i *Instance) validateProposal(proposer int, block *wire.Block) Verdict {
	switch notarization, ok := i.findParent(i.view, func(hash chain.Hash) bool { return hash == chain.Hash(block.GetHash()) }); {
	case !ok:
		return Pending
	case notarization == nil:
		return i.config.Host.CheckProposal(proposer, block)
	case i.requireBlock(notarization):
		return Accepted
	default:
		return Pending
	}
}
