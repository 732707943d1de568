package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/wire"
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

// propose broadcasts a block if this member holds one of the best tickets.
func (i *Instance) propose(state *viewState, timers deadlines) {
	clock := i.config.Clock
	if state.ownProposal != nil {
		return
	}
	ownTicket := i.drawTicket(i.view)
	rank := slices.IndexFunc(i.findCandidates(state), func(t *ticket) bool { return t.member == i.config.Self })
	if rank < 0 || rank >= leaderCount && !clock.HasReached(timers.fallbackAt) {
		return
	}
	var block *wire.Block
	switch notarization, ok := i.findParent(i.view, func(chain.Hash) bool { return true }); {
	case !ok:
	case notarization == nil:
		block = i.config.Host.BuildProposal(clock.HasReached(timers.proposeAt))
	case i.requireBlock(notarization):
		block = i.config.Host.DescribeBlock(chain.Hash(notarization.GetBlockHash()))
	}
	if block != nil {
		state.ownProposal = &wire.Proposal{View: i.view, Block: block, Ticket: ownTicket}
		i.ReceiveProposal(i.config.Self, state.ownProposal)
		i.config.Host.Broadcast(i.wrapProposal(state.ownProposal))
	}
}

// chooseProposal returns the acceptable proposal with the best ticket. Until timers.fallbackAt,
// it waits for a better ticket whose proposal is missing or pending.
func (i *Instance) chooseProposal(state *viewState, timers deadlines) (chain.Hash, bool) {
	for _, t := range i.findCandidates(state) {
		if !i.verifyTicket(t) {
			return i.chooseProposal(state, timers)
		}
		verdict := Pending
		if t.proposal != nil {
			verdict = i.judgeProposal(t.member, t.proposal)
		}
		if verdict == Accepted {
			return chain.Hash(t.proposal.GetHash()), true
		}
		if verdict == Pending && !i.config.Clock.HasReached(timers.fallbackAt) {
			break
		}
	}
	return chain.Hash{}, false
}

func (i *Instance) judgeProposal(proposer int, block *wire.Block) Verdict {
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
