package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits of the entries that the nominee exchanges in each direction at one height, with one member and with all.
const (
	maxPushedBytes      = 96 << 10
	maxTotalPushedBytes = 8 << 20
)

// pushing moves the entries that few members hold to the nominee with their announcements, and on to
// the voters with its proposal. Fetching them would take two round trips, and would depend on claims
// that may be false (journal/incumbent.md).
type pushing struct {
	height *height
	// hasRequested means that this member has asked every other for all that it lacks.
	hasRequested bool
	// unanswered holds, by member, the entries that it has requested and not been sent.
	unanswered map[int]chain.Bitmap
}

// isEnabled reports whether this member is its own nominee, and its link has room for many copies.
func (p *pushing) isEnabled() bool {
	h := p.height
	return !h.replica.isLargeCommittee() && (h.isSeal() || h.measureCongestion() == 0) && h.agreement.ChooseNominee() == h.roster.self
}

// requestEntries asks every member for the missing entries, once.
func (p *pushing) requestEntries() {
	h := p.height
	if missing := h.pool.Possible.Subtract(h.pool.Members); !p.hasRequested && missing.Count()*len(h.ownEntry) <= p.getSizeLimit() && p.isEnabled() {
		p.hasRequested = true
		h.sendToMembers(h.newEntryRequest(missing))
	}
}

// answerNominee sends the entries of the frozen set that arrived after the nominee had asked for them.
func (p *pushing) answerNominee() {
	h := p.height
	if nominee := h.agreement.ChooseNominee(); p.unanswered[nominee] != nil {
		for _, entry := range p.selectEntries(p.unanswered[nominee].Intersect(h.frozen.Members)) {
			h.replica.send(h.roster.peers[nominee], h.wrapEntry(entry))
		}
	}
}

// isComplete reports whether honest members send all that this member lacks with their announcements.
func (p *pushing) isComplete() bool {
	return p.hasRequested && p.height.agreement.IsNominatedByQuorum()
}

// sendProposal attaches to the nominee's proposal the entries that each reliable voter lacks.
func (p *pushing) sendProposal(message *wire.Message) {
	h := p.height
	proposal, others := message.GetProposal(), h.roster.otherMembers
	if p.isEnabled() {
		block, voters := proposal.GetBlock(), h.announcers.Subtract(h.FindUnreliableMembers())
		for _, voter := range slices.Backward(h.roster.byDistance) {
			if voters.Has(voter) {
				entries := append(p.selectEntries(chain.Bitmap(block.GetMembers()).Subtract(h.fetcher.holdings[voter])), block.GetEntries()...)
				extended := &wire.Proposal{View: proposal.GetView(), Ticket: proposal.GetTicket(), Block: &wire.Block{Hash: block.GetHash(), Members: block.GetMembers(), Entries: entries}}
				h.replica.send(h.roster.peers[voter], &wire.Message{Height: h.number, Body: &wire.Message_Proposal{Proposal: extended}})
			}
		}
		others = others.Subtract(voters)
	}
	h.replica.sendToAll(h.roster.listKeys(others), message)
}

func (p *pushing) getSizeLimit() int {
	return min(maxPushedBytes, maxTotalPushedBytes/len(p.height.roster.peers))
}

// selectEntries returns the entries of members, as far as they fit the limit.
func (p *pushing) selectEntries(members chain.Bitmap) (entries [][]byte) {
	size := 0
	for member := range members.All() {
		entry := p.height.pool.Entry(member).Encoded
		if size += len(entry); size > p.getSizeLimit() {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}
