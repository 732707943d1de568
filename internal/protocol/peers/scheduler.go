package peers

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Whatever a peer can cause by a request or a claim is a Transfer. Transfers share the uplink by weighted fair
// queueing, because the faulty members can be most members, but have less than a third of the weight.
const (
	// UplinkRate, in bytes per second, is the slowest supported uplink of 100 Mbit/s without the packet headers.
	UplinkRate = 11_000_000
	// maxBacklog is how long transfers can delay an own entry or vote, apart from the last transfer.
	maxBacklog = 5 * time.Millisecond
	// maxStall exceeds the time of the largest transfer. On a faster link, own messages can exceed UplinkRate for good.
	maxStall = 500 * time.Millisecond
	// minTransferSize is the least charge of a transfer, which bounds the transfers per second and so their CPU time.
	minTransferSize = 1 << 10
	// urgentShareFactor multiplies the share of a Transfer with IsUrgent.
	urgentShareFactor = 128
	// minShareDivisor gives every mesh peer half of the mean share: a quorum or a handover may need the lightest.
	minShareDivisor = 2
	// nonMembersShare lets each of 256 non-members fetch a round of 4,000 pairs in about 8 s, while the faulty third floods the uplink.
	nonMembersShare = 1.0 / 8
	// nonMembersRate, in bytes per second, applies while only non-members have transfers. They may be nonMembersBurst ahead of it.
	nonMembersRate  = UplinkRate / 2
	nonMembersBurst = 250 * time.Millisecond
)

// TransferKind orders the transfers to one peer: the lowest kind is sent first.
type TransferKind int

// The kinds.
const (
	TransferProposal TransferKind = iota
	TransferOffer
	TransferFence
	TransferState
	TransferLagProof
	TransferIncarnationProof
	TransferBallotProof
	TransferSeal
	TransferCommits
	// TransferProbe completes a round. The parts of its block would use up a light member's share for seconds, and may not suffice.
	TransferProbe
	TransferPriceBlock
	TransferReveals
	TransferDocument
	TransferRounds
	TransferBackfill
)

// Transfer is a reply, or a push that depends on a peer's claims.
type Transfer struct {
	Kind TransferKind
	// Lane keeps the transfers of the slots in progress from replacing each other. It is below the window size.
	Lane int
	// Size is the expected size in bytes. The peer is charged the actual size.
	Size int
	// IsUrgent marks what a view's leader proposes, collects or has relayed. The caller bounds its size per view.
	IsUrgent bool
	// Send queues the messages for the peer. It may call Schedule with the next part.
	Send func()
}

// flow is the scheduler's state of one peer.
type flow struct {
	// transfers are sorted by kind, and hold at most one of each kind and lane.
	transfers []Transfer
	// share is the peer's part of the committee's weight, or 0.
	share float64
	// virtualStart is the virtual time at which the peer has paid for its earlier transfers.
	virtualStart float64
}

type scheduler struct {
	// backlogged lists the peers with transfers, in order of arrival.
	backlogged []*Peer
	// virtualTime is the cost that a peer with a share of 1 would have been served.
	virtualTime float64
	minShare    float64
	// chargedSize counts every byte that was queued. Those bytes have left at idleAt.
	chargedSize int
	idleAt      time.Duration
	// nonMembersIdleAt is when the transfers that nonMembersRate applies to would have left at that rate.
	nonMembersIdleAt time.Duration
	// stalledSince is when the waiting transfers first found the backlog full, or 0.
	stalledSince time.Duration
}

func (transfer *Transfer) getCost(size int) float64 {
	cost := float64(max(size, minTransferSize))
	if transfer.IsUrgent {
		return cost / urgentShareFactor
	}
	return cost
}

// setShares gives the members of committee their shares, and takes those of earlier members.
func (t *Table) setShares(committee *chain.Committee) {
	t.minShare = 1 / float64(minShareDivisor*len(committee.Members))
	for _, p := range t.List {
		p.share = 0
	}
	for _, member := range committee.Members {
		t.getOrAdd(member.PublicKey).share = float64(member.Weight) / float64(committee.TotalWeight())
	}
}

// Schedule queues transfer for p. It replaces a waiting transfer of the same kind and lane, which bounds the queue without
// dropping the request of one peer for that of another.
func (t *Table) Schedule(p *Peer, transfer Transfer) {
	if len(t.backlogged) == 0 && t.clock.HasReached(t.idleAt) {
		t.startBusyPeriod()
	}
	if !slices.Contains(t.backlogged, p) {
		t.backlogged = append(t.backlogged, p)
		p.virtualStart = max(p.virtualStart, t.virtualTime)
	}

	index, isWaiting := slices.BinarySearchFunc(p.transfers, transfer, func(waiting, added Transfer) int {
		return cmp.Or(cmp.Compare(waiting.Kind, added.Kind), cmp.Compare(waiting.Lane, added.Lane))
	})
	if isWaiting {
		p.transfers[index] = transfer
	} else {
		p.transfers = slices.Insert(p.transfers, index, transfer)
	}
}

// ScheduleRounds is Schedule for stored history. TransferProbe and TransferRounds also replace each other, because p awaits only one.
func (t *Table) ScheduleRounds(p *Peer, transfer Transfer) {
	p.transfers = slices.DeleteFunc(p.transfers, func(waiting Transfer) bool {
		return transfer.Kind != TransferBackfill && (waiting.Kind == TransferProbe || waiting.Kind == TransferRounds)
	})
	t.Schedule(p, transfer)
}

// startBusyPeriod cancels what the peers owe for earlier transfers. virtualTime stands still while the uplink is idle,
// so a large response would otherwise delay its peer's transfers during a flood at any later time.
func (t *Table) startBusyPeriod() {
	for _, p := range t.List {
		p.virtualStart = 0
	}
	t.virtualTime = 0
}

// ScheduleMessage is Schedule for a transfer of one message. It sets Size and Send of transfer.
func (t *Table) ScheduleMessage(p *Peer, transfer Transfer, message *wire.Message) {
	transfer.Size = proto.Size(message)
	transfer.Send = func() { t.Send(p, message) }
	t.Schedule(p, transfer)
}

// Charge adds size bytes to the backlog of the uplink. Messages that are sent through t are charged already.
func (t *Table) Charge(size int) {
	t.chargedSize += size
	t.idleAt = max(t.idleAt, t.clock.Now) + time.Duration(size)*time.Second/UplinkRate
}

// Refund takes size bytes of the last step off the backlog. A coded reveal has about a sixth of the size that was charged.
func (t *Table) Refund(size int) { t.idleAt -= time.Duration(size) * time.Second / UplinkRate }

// ReleaseTransfers sends transfers until the backlog reaches maxBacklog, and schedules a step for the rest.
// It follows the own messages of a step.
func (t *Table) ReleaseTransfers() {
	if t.stalledSince != 0 && t.clock.HasReached(t.stalledSince+maxStall) {
		t.idleAt = t.clock.Now
	}
	for len(t.backlogged) > 0 && t.idleAt <= t.clock.Now+maxBacklog {
		t.stalledSince = 0
		switch resumeAt := t.nonMembersIdleAt - nonMembersBurst; {
		case slices.ContainsFunc(t.backlogged, func(p *Peer) bool { return p.IsInMesh }):
			t.sendNextTransfer()
		case t.clock.HasReached(resumeAt):
			size := t.sendNextTransfer()
			t.nonMembersIdleAt = max(t.nonMembersIdleAt, t.clock.Now) + time.Duration(size)*time.Second/nonMembersRate
		default:
			t.clock.ScheduleAt(resumeAt + maxBacklog)
			return
		}
	}

	if len(t.backlogged) == 0 {
		t.stalledSince = 0
		return
	}
	t.clock.SetOnce(&t.stalledSince)
	t.clock.ScheduleAt(t.idleAt-maxBacklog/2, t.stalledSince+maxStall)
}

// sendNextTransfer sends the transfer that would end first if the peers were served at once, each at its share.
// Only a transfer that would have started is eligible (WF2Q), so no peer gets more than one transfer ahead of its share.
func (t *Table) sendNextTransfer() (size int) {
	getShare := t.newShareFunction()
	earliest := slices.MinFunc(t.backlogged, func(a, b *Peer) int { return cmp.Compare(a.virtualStart, b.virtualStart) })
	t.virtualTime = max(t.virtualTime, earliest.virtualStart)
	eligible := slices.DeleteFunc(slices.Clone(t.backlogged), func(p *Peer) bool { return p.virtualStart > t.virtualTime })
	p := slices.MinFunc(eligible, func(a, b *Peer) int {
		return cmp.Compare(a.getVirtualEnd(getShare(a)), b.getVirtualEnd(getShare(b)))
	})
	var activeShare float64
	for _, other := range t.List {
		if len(other.transfers) > 0 || other.virtualStart > t.virtualTime {
			activeShare += getShare(other)
		}
	}

	transfer := p.transfers[0]
	p.transfers = slices.Delete(p.transfers, 0, 1)
	previousSize := t.chargedSize
	transfer.Send()
	size = t.chargedSize - previousSize
	t.Charge(max(minTransferSize-size, 0))

	p.virtualStart += transfer.getCost(size) / getShare(p)
	t.virtualTime += transfer.getCost(size) / activeShare
	if len(p.transfers) == 0 {
		t.cancelTransfers(p)
	}
	return size
}

// newShareFunction returns the share of each peer. Non-members divide nonMembersShare, because they can connect under any number of keys.
func (t *Table) newShareFunction() func(*Peer) float64 {
	nonMemberCount := 0
	for _, p := range t.backlogged {
		if !p.IsInMesh {
			nonMemberCount++
		}
	}
	return func(p *Peer) float64 {
		if !p.IsInMesh {
			return min(t.minShare, max(nonMembersShare, t.minShare)/float64(max(nonMemberCount, 1)))
		}
		return max(p.share, t.minShare)
	}
}

func (f *flow) getVirtualEnd(share float64) float64 {
	next := &f.transfers[0]
	return f.virtualStart + next.getCost(next.Size)/share
}

func (t *Table) cancelTransfers(p *Peer) {
	p.transfers = nil
	t.backlogged = slices.DeleteFunc(t.backlogged, func(other *Peer) bool { return other == p })
}

// SetIncarnation sets the incarnation that each later message names. It cancels the transfers of the heights of another one.
func (t *Table) SetIncarnation(incarnation uint64) {
	if incarnation == t.incarnation {
		return
	}
	t.incarnation = incarnation
	for _, p := range t.List {
		p.transfers = slices.DeleteFunc(p.transfers, func(waiting Transfer) bool { return waiting.Kind.belongsToHeight() })
	}
	t.backlogged = slices.DeleteFunc(t.backlogged, func(p *Peer) bool { return len(p.transfers) == 0 })
}

func (k TransferKind) belongsToHeight() bool {
	switch k {
	case TransferProposal, TransferOffer, TransferSeal, TransferCommits, TransferPriceBlock, TransferReveals:
		return true
	default:
		return false
	}
}
