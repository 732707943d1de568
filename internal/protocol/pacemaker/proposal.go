package pacemaker

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// proposal is a member's newest one. The zero value is none.
type proposal struct {
	view      uint32
	blockHash chain.Hash
}

// ReceiveProposal keeps member's first proposal of its highest view.
func (p *Pacemaker) ReceiveProposal(member int, message *wire.Proposal) {
	switch view := message.GetView(); {
	case view == 0 || !message.GetBlock().IsWellFormed(len(p.proposals)):
		p.Members.ReportDrop(wire.DropMalformed)
	case view > p.Agreement.View()+consensus.ViewWindow:
		p.Members.ReportDrop(wire.DropFuture)
	case view <= p.proposals[member].view:
		p.Members.ReportDrop(wire.DropDuplicate)
	default:
		p.proposals[member] = proposal{view, chain.Hash(message.GetBlock().GetHash())}
		p.Exchange.ReceiveProposal(member, message.GetBlock())
	}
}

// supplyLeaders gives the leaders of this view and the next every frozen set by the time that they may propose.
func (p *Pacemaker) supplyLeaders() {
	firstView := max(p.view, 1)
	for view := firstView; view <= firstView+1; view++ {
		if leader := p.findLeader(view); leader == p.Members.Self {
			p.Exchange.CollectSets(view, p.Members.Clock.HasReached(p.getAnnouncementDeadline(0)))
		} else {
			p.Exchange.OfferBlock(leader, p.Agreement.Frozen())
		}
	}
}

// proposeIfDue sends this member's proposal, once per view.
func (p *Pacemaker) proposeIfDue() {
	if p.proposals[p.Members.Self].view >= p.view {
		return
	}
	startAt := p.getView(p.view).startAt
	p.Members.Clock.ScheduleAt(startAt)
	if !p.Members.Clock.HasReached(startAt) {
		return
	}
	block := p.chooseBlock()
	if block == nil {
		return
	}

	p.proposals[p.Members.Self] = proposal{p.view, block.Hash}
	p.Router.ForwardCertificates()
	p.Exchange.SendProposal(p.view, block)
}

// chooseBlock repeats the highest notarized block, on which members may be locked. Otherwise it builds the block of
// every entry. It returns nil while it must wait for the notarized block.
func (p *Pacemaker) chooseBlock() *pool.Block {
	notarization := p.Agreement.Notarization()
	if notarization == nil {
		return p.Pool.BuildAll()
	}
	block := p.Pool.GetBlock(notarization.BlockHash)
	if block == nil && p.Agreement.IsNullified(p.view-1) {
		return p.Pool.BuildAll()
	}
	return block
}
