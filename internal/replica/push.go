package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/wire"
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
	// requested are the entries for which this member has asked every other, or nil.
	requested chain.Bitmap
	// unanswered holds, by member, the entries that it has requested and not been sent.
	unanswered map[int]chain.Bitmap
}

// requestEntries asks every member for the missing entries, once, if this member is its own nominee.
func (p *pushing) requestEntries() {
	h := p.height
	if p.requested == nil && !h.replica.isLargeCommittee() && h.agreement.ChooseNominee() == h.roster.self {
		p.requested = h.pool.Possible.Subtract(h.pool.Members)
		h.sendToMembers(h.newEntryRequest(p.requested))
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
	h := p.height
	return p.requested != nil && h.agreement.IsNominatedByQuorum() && p.requested.Count()*len(h.ownEntry) <= p.getSizeLimit()
}

// sendProposal attaches to the nominee's proposal the entries that each reliable voter lacks.
func (p *pushing) sendProposal(message *wire.Message) {
	h := p.height
	proposal, others := message.GetProposal(), h.roster.otherMembers
	if !h.replica.isLargeCommittee() && h.agreement.ChooseNominee() == h.roster.self {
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
