package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// lateEntryRounds is how long a member stays out of relaying after a late entry.
	lateEntryRounds = 8
	// failedViewRounds applies after a failed view, so that faulty members cannot add the delay of
	// a withdrawal to that of a leader in more than 1% of the rounds.
	failedViewRounds = 120
)

// relaying spreads the entries of one height in two hops. A member sends its entry to its own
// group and to one relay in each other group, and a relay forwards a whole group's entries in one
// packet: about 3√n packets per member instead of n (journal/relays.md). A member that misses an
// entry withdraws, and every author then sends to it directly, so inclusion never depends on a relay.
type relaying struct {
	height *height
	// groups is this member's view. Members need not agree on it.
	groups [][]int
	// routes list the members that the own entry reaches only through a relay.
	routes []route
	// withdrawnMembers need the own entry directly.
	withdrawnMembers chain.Bitmap
	// servedMembers have had their one request at this height.
	servedMembers   chain.Bitmap
	forwardedCounts map[int]int
	batches         []*batch
	// usesRelays is true from when the entries are due until this member withdraws.
	usesRelays bool
	// graceFrom is the earliest start of the grace interval.
	graceFrom time.Duration
}

type route struct {
	relay      int
	recipients chain.Bitmap
}

// batch holds the entries of one source group for one set of recipients.
type batch struct {
	sourceGroup []int
	recipients  chain.Bitmap
	entries     [][]byte
	startedAt   time.Duration
}

// findGroup returns member's group and its index, or nil.
func (l *relaying) findGroup(member int) (group []int, index int) {
	if l.groups == nil {
		l.groups = l.height.replica.formGroups()
	}
	for index, group := range l.groups {
		if slices.Contains(group, member) {
			return group, index
		}
	}
	return nil, 0
}

// start is called when the entries become due. The peers know only the status of the last tick.
func (l *relaying) start() {
	r := l.height.replica
	l.usesRelays = r.announced.GetNeighborhood() != 0
	if l.usesRelays && r.getRelayNeighborhood() == 0 {
		l.withdraw()
	}
}

// sendOwnEntry makes the own entry reach every member.
func (l *relaying) sendOwnEntry() {
	h := l.height
	relays := chain.NewBitmap(len(h.roster.peers))
	if l.groups = nil; l.usesRelays {
		_, ownGroup := l.findGroup(h.roster.self)
		for index, group := range l.groups {
			if group = slices.DeleteFunc(slices.Clone(group), l.withdrawnMembers.Has); index == ownGroup || !l.canRelay(ownGroup, index, len(group)) {
				continue
			}
			// The members of one group choose the same relays, so their entries share a batch.
			// Low indexes come last, because they are the likeliest aggregators.
			relay, recipients := group[len(group)-1-ownGroup%len(group)], chain.NewBitmap(len(h.roster.peers))
			for _, member := range group {
				recipients.Set(member)
			}
			recipients.Clear(relay)
			relays.Set(relay)
			l.routes = append(l.routes, route{relay, recipients})
			message := h.wrapEntry(h.ownEntry)
			message.RelayTo = bytes.Clone(recipients)
			h.replica.send(h.roster.peers[relay], message)
		}
	}
	h.replica.sendToAll(h.roster.listKeys(l.findDirectRecipients().Subtract(relays)), h.wrapEntry(h.ownEntry))
}

// canRelay reports whether a group of size members can spread its share of the authors within the forwarding limit.
func (l *relaying) canRelay(sourceGroup, targetGroup, size int) bool {
	if size < minGroupSize {
		return false
	}
	authorCount := 0
	for index := sourceGroup % size; index < len(l.groups); index += size {
		if index != targetGroup {
			authorCount += len(l.groups[index])
		}
	}
	return authorCount <= l.getForwardingLimit()
}

// getForwardingLimit returns how many entries a relay forwards to one member. Faulty authors could
// otherwise use up the read rate that their victim grants to each honest relay.
func (l *relaying) getForwardingLimit() int { return 3 * l.height.roster.getGroupSize() }

// findDirectRecipients returns the other members that no route covers.
func (l *relaying) findDirectRecipients() chain.Bitmap {
	members := l.height.roster.otherMembers
	for _, route := range l.routes {
		members = members.Subtract(route.recipients)
	}
	return members
}

// bypassPeer sends the own entry directly on each route that p, which no longer relays, is part of.
func (l *relaying) bypassPeer(p *peer) {
	h := l.height
	member := h.roster.committee.FindMember(p.key)
	for _, route := range l.routes {
		if route.relay == member && !p.isConnected {
			h.replica.sendToAll(h.roster.listKeys(route.recipients), h.wrapEntry(h.ownEntry))
			clear(route.recipients)
		} else if route.recipients.Has(member) {
			h.replica.send(p, h.wrapEntry(h.ownEntry))
			route.recipients.Clear(member)
		}
	}
}

// queueEntry accepts sender's request to forward a verified entry.
func (l *relaying) queueEntry(sender int, entry *round.Entry, recipients chain.Bitmap) {
	h := l.height
	if h.replica.getRoutingMemberCount() < minRelayMembers || entry.Member != sender ||
		l.servedMembers.Has(sender) || !recipients.Fits(len(h.roster.peers)) || recipients.Count() >= 2*h.roster.getGroupSize() {
		h.ReportDrop(wire.DropUnsolicited)
		return
	}
	l.servedMembers.Set(sender)
	recipients = bytes.Clone(recipients)
	for member := range recipients.All() {
		if l.forwardedCounts[member]++; l.forwardedCounts[member] > l.getForwardingLimit() {
			recipients.Clear(member)
		}
	}
	sourceGroup, _ := l.findGroup(sender)
	index := slices.IndexFunc(l.batches, func(b *batch) bool {
		return slices.Equal(b.sourceGroup, sourceGroup) && bytes.Equal(b.recipients, recipients)
	})
	if index < 0 {
		index, l.batches = len(l.batches), append(l.batches, &batch{sourceGroup: sourceGroup, recipients: recipients, startedAt: h.replica.clock.Now})
	}
	l.batches[index].entries = append(l.batches[index].entries, entry.Encoded)
}

// forwardBatches sends each batch whose source group is complete, or has been awaited long enough.
func (l *relaying) forwardBatches() {
	h := l.height
	isMissing := func(member int) bool {
		return h.pool.Possible.Has(member) && !h.pool.Members.Has(member) && h.replica.isRelaying(h.roster.peers[member])
	}
	l.batches = slices.DeleteFunc(l.batches, func(b *batch) bool {
		if slices.ContainsFunc(b.sourceGroup, isMissing) && !h.replica.clock.HasReached(b.startedAt+h.roster.roundTrip/4) {
			return false
		}
		recipients := h.roster.listKeys(b.recipients)
		for _, entry := range b.entries {
			h.replica.sendToAll(recipients, h.wrapEntry(entry))
		}
		return true
	})
}

// advance forwards the batches that are due, and withdraws once an awaited entry is late.
func (l *relaying) advance() {
	h := l.height
	l.forwardBatches()
	if !l.usesRelays || h.frozen != nil {
		return
	}
	nearest, missing := h.roster.roundTrip, h.findAwaitedMembers().Subtract(h.pool.Members)
	for member := range missing.All() {
		nearest = min(nearest, h.roster.peers[member].roundTrip)
	}
	margin := h.getGrace() / 2
	l.graceFrom = h.dueAt + margin + nearest
	// Withdrawals of all members at once would be an all-to-all step. While entries keep arriving, bandwidth is the limit.
	if h.replica.isLargeCommittee() {
		l.graceFrom = margin + max(l.graceFrom, min(h.fetcher.lastArrivalAt, h.dueAt+maxCongestionFactor*h.roster.roundTrip))
	}
	if h.replica.clock.HasReached(l.graceFrom) && missing.Count() > 0 {
		h.avoidRelays(lateEntryRounds)
		l.withdraw()
	}
}

// withdraw asks the authors of the missing entries to send directly, and gives them time to.
func (l *relaying) withdraw() {
	h, r := l.height, l.height.replica
	missing, farthest := h.pool.Possible.Subtract(h.pool.Members), time.Duration(0)
	for member := range missing.All() {
		if p := h.roster.peers[member]; p.isConnected {
			farthest = max(farthest, p.roundTrip)
		}
	}
	l.usesRelays, l.graceFrom = false, r.clock.Now+min(farthest-h.roster.roundTrip, 2*h.roster.roundTrip)
	r.sendToAll(h.roster.listKeys(missing), &wire.Message{Height: h.number, Body: &wire.Message_Withdrawal{Withdrawal: true}})
	h.reportEvent(EventWithdrawal, "")
}

// avoidRelays keeps this member out of relaying for at least roundCount rounds. In a large committee
// the added packets would make more entries late, so its members withdraw one height at a time.
func (h *height) avoidRelays(roundCount uint64) {
	if r := h.replica; !r.isLargeCommittee() {
		r.directBelowHeight = max(r.directBelowHeight, h.number+2*roundCount)
	}
}
