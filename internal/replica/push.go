package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/wire"
)

// maxPushedBytes per recipient keeps a proposal within the message limit.
const maxPushedBytes = 72 << 10

// selectEntries returns the entries of members, as far as they fit maxPushedBytes.
func (h *height) selectEntries(members chain.Bitmap) (entries [][]byte) {
	size := 0
	for member := range members.All() {
		entry := h.pool.Entry(member).Encoded
		if size += len(entry); size > maxPushedBytes {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

// pushLateEntries sends the nominee the late entries of the frozen set that no reliable member has
// announced. They may have reached no other, and a fetch would take a round trip (journal/incumbent.md).
func (h *height) pushLateEntries() {
	if !h.routing.isDirect {
		return
	}
	if nominee := h.agreement.ChooseNominee(); nominee != h.roster.self {
		for _, entry := range h.selectEntries(h.frozen.Members.Intersect(h.overdueMembers).Subtract(h.fetcher.reliablyClaimed)) {
			h.replica.send(h.roster.peers[nominee], h.wrapEntry(entry))
		}
	}
}

// sendProposal attaches to the nominee's proposal the entries that each reliable voter and its neighbors lack.
func (h *height) sendProposal(message *wire.Message) {
	proposal, others := message.GetProposal(), h.roster.otherMembers
	if h.agreement.ChooseNominee() == h.roster.self && !h.replica.isLargeCommittee() {
		block, voters := proposal.GetBlock(), h.announcers.Subtract(h.FindUnreliableMembers())
		for _, voter := range slices.Backward(h.roster.byDistance) {
			if voters.Has(voter) {
				missing := chain.Bitmap(block.GetMembers()).Subtract(h.fetcher.holdings[voter]).Subtract(h.findNearbyEntries(voter, voters))
				entries := append(h.selectEntries(missing), block.GetEntries()...)
				extended := &wire.Proposal{View: proposal.GetView(), Ticket: proposal.GetTicket(), Block: &wire.Block{Hash: block.GetHash(), Members: block.GetMembers(), Entries: entries}}
				h.replica.send(h.roster.peers[voter], &wire.Message{Height: h.number, Body: &wire.Message_Proposal{Proposal: extended}})
			}
		}
		others = others.Subtract(voters)
	}
	h.replica.sendToAll(h.roster.listKeys(others), message)
}

// findNearbyEntries returns the entries that voter can probably fetch from a neighbor: those that
// two voters at its distance from this member have announced.
func (h *height) findNearbyEntries(voter int, voters chain.Bitmap) chain.Bitmap {
	peers := h.roster.peers
	heldOnce, heldTwice := chain.NewBitmap(len(peers)), chain.NewBitmap(len(peers))
	for other := range voters.All() {
		if (peers[other].baseRoundTrip - peers[voter].baseRoundTrip).Abs() <= neighborRoundTrip {
			heldTwice = heldTwice.Union(heldOnce.Intersect(h.fetcher.holdings[other]))
			heldOnce = heldOnce.Union(h.fetcher.holdings[other])
		}
	}
	return heldTwice
}
