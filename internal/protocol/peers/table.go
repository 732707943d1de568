// Package peers holds the one table of what is known about other nodes, with their rate limiters, and schedules the uplink.
package peers

import (
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Envelope addresses a message. To may be shared between envelopes, and may list disconnected peers.
type Envelope struct {
	To      []chain.MemberKey
	Message *wire.Message
}

// Peer is another node. Everything but its connection derives from its own unverified claims.
type Peer struct {
	Key                   chain.MemberKey
	IsConnected, IsInMesh bool
	// ReceivedAt is the arrival of its last message.
	ConnectedAt, ReceivedAt time.Duration
	// MinRoundTrip is the lowest RoundTrip of the connection, which load does not move.
	RoundTrip, MinRoundTrip time.Duration
	// Incarnation is the highest that it has named on this connection, and Height the highest in that incarnation.
	Incarnation, Height uint64
	// IsProofRequested means that it was asked to prove Incarnation, which it may be from ProofAllowedAt on.
	IsProofRequested bool
	ProofAllowedAt   time.Duration
	// IsLagProofRequested and LagProofAllowedAt are the same for a lag proof.
	IsLagProofRequested bool
	LagProofAllowedAt   time.Duration
	// SearchAllowedAt is the earliest time of the next search of the stored rounds for its request.
	SearchAllowedAt time.Duration
	// Status is its newest one, or nil. WallOrigin is its wall time at the driver's monotonic time 0.
	Status     *wire.Status
	WallOrigin time.Time
	// ProvenLag is how far its clock is behind the own one at least, by its last clock answer.
	ProvenLag             time.Duration
	ClockRequestAllowedAt time.Duration
	// CurrentStatusAt is the arrival of Status if that named a recent height, or 0. StatusPolledAt is the last request for one.
	CurrentStatusAt, StatusPolledAt time.Duration
	// AwaitsReveals means that the own open reveals are repeated at its next status.
	AwaitsReveals bool
	// Buffered holds its messages for the next heights.
	Buffered     []*wire.Message
	BufferedSize int

	// address is Key as an Envelope.To.
	address  []chain.MemberKey
	limiters [replyKindCount]*rate.Limiter
	flow
}

// ReplyKind names a class of replies. Each has its own limit, so large replies block no small ones.
type ReplyKind int

// The kinds.
const (
	ReplyState ReplyKind = iota
	ReplyBlock
	ReplyDocument
	ReplyFence
	ReplyProof
	ReplyClock
	ReplyLagProof
	replyKindCount
)

func newLimiter(kind ReplyKind) *rate.Limiter {
	switch kind {
	case ReplyDocument:
		// A peer needs one or two documents per committee change.
		return rate.NewLimiter(rate.Every(10*time.Second), 3)
	case ReplyState, ReplyFence:
		// A state reply has up to 25 frames, and the receiver reads 48 a second.
		return rate.NewLimiter(2, 8)
	default:
		// A view needs three blocks at most.
		return rate.NewLimiter(2, 3)
	}
}

// Table holds the connected peers and those of the mesh, and collects the messages to them.
type Table struct {
	// List makes iteration deterministic. Callers do not modify it.
	List []*Peer
	// Claims encloses those of List.
	Claims ClaimBounds
	// Version rises with each change of a peer's connection, status or WallOrigin.
	Version     uint64
	clock       *timer.Clock
	reportDrop  func(reason string)
	byKey       map[chain.MemberKey]*Peer
	outbox      []Envelope
	incarnation uint64
	scheduler
}

// NewTable returns an empty table. reportDrop counts the messages that are not acted on.
func NewTable(clock *timer.Clock, reportDrop func(reason string)) *Table {
	return &Table{Claims: widestClaimBounds, clock: clock, reportDrop: reportDrop, byKey: map[chain.MemberKey]*Peer{},
		scheduler: scheduler{minShare: 1}}
}

// Get returns the peer with key, or nil.
func (t *Table) Get(key chain.MemberKey) *Peer { return t.byKey[key] }

func (t *Table) getOrAdd(key chain.MemberKey) *Peer {
	if t.byKey[key] == nil {
		t.byKey[key] = &Peer{Key: key, address: []chain.MemberKey{key}, MinRoundTrip: math.MaxInt64}
		t.List = append(t.List, t.byKey[key])
	}
	return t.byKey[key]
}

// Connect starts a new connection, on which no earlier claim of a height holds. It cancels the transfers of a connection that it
// replaces, because the peer closes a connection that carries a large reply without its request.
func (t *Table) Connect(key chain.MemberKey) *Peer {
	p := t.getOrAdd(key)
	t.cancelTransfers(p)
	t.Version++
	p.IsConnected = true
	p.ConnectedAt = t.clock.Now
	p.Incarnation, p.Height = 0, 0
	p.CurrentStatusAt = 0
	p.MinRoundTrip = math.MaxInt64
	return p
}

// Disconnect ends a connection, and forgets a peer outside the mesh.
func (t *Table) Disconnect(p *Peer) {
	t.Version++
	p.IsConnected = false
	t.cancelTransfers(p)
	if !p.IsInMesh {
		t.removeUnused()
	}
}

// SetMesh replaces the peers that are remembered while disconnected, and returns their keys.
func (t *Table) SetMesh(committees []*chain.Committee) []chain.MemberKey {
	for _, p := range t.List {
		p.IsInMesh = false
	}
	var keys []chain.MemberKey
	for _, committee := range committees {
		for _, member := range committee.Members {
			p := t.getOrAdd(member.PublicKey)
			if !p.IsInMesh {
				p.IsInMesh = true
				keys = append(keys, p.Key)
			}
		}
	}
	t.removeUnused()
	return keys
}

func (t *Table) removeUnused() {
	isUnused := func(p *Peer) bool { return !p.IsConnected && !p.IsInMesh }
	t.List = slices.DeleteFunc(t.List, isUnused)
	t.backlogged = slices.DeleteFunc(t.backlogged, isUnused)
	maps.DeleteFunc(t.byKey, func(_ chain.MemberKey, p *Peer) bool { return isUnused(p) })
}

// Admit charges one reply to p's limit, or counts a drop and returns false.
func (t *Table) Admit(p *Peer, kind ReplyKind) bool {
	if p.limiters[kind] == nil {
		p.limiters[kind] = newLimiter(kind)
	}
	isAdmitted := p.limiters[kind].AllowN(t.clock.GetTime(), 1)
	if !isAdmitted {
		t.reportDrop(wire.DropRateLimited)
	}
	return isAdmitted
}

// ReportDrop counts a message that is not acted on.
func (t *Table) ReportDrop(reason string) { t.reportDrop(reason) }

// Send queues messages for p.
func (t *Table) Send(p *Peer, messages ...*wire.Message) { t.enqueue(p.address, messages) }

// SendToConnected queues message for the connected peers that isSelected accepts.
func (t *Table) SendToConnected(message *wire.Message, isSelected func(*Peer) bool) {
	var keys []chain.MemberKey
	for _, p := range t.List {
		if p.IsConnected && isSelected(p) {
			keys = append(keys, p.Key)
		}
	}
	t.enqueue(keys, []*wire.Message{message})
}

func (t *Table) enqueue(keys []chain.MemberKey, messages []*wire.Message) {
	for _, message := range messages {
		if len(keys) > 0 {
			// A message that is sent again may already be read by another goroutine.
			if message.GetIncarnation() != t.incarnation {
				message.Incarnation = t.incarnation
			}
			t.outbox = append(t.outbox, Envelope{keys, message})
			t.Charge(len(keys) * proto.Size(message))
		}
	}
}

// TakeMessages returns the queued messages, once.
func (t *Table) TakeMessages() []Envelope {
	messages := t.outbox
	t.outbox = nil
	return messages
}

// GetClaimedLag returns how far its clock is behind the own one by WallOrigin. A delayed message overstates that.
// The monotonic clock extrapolates the reading, so a step of the own wall clock is not taken for a step of all.
func (p *Peer) GetClaimedLag(clock *timer.Clock) time.Duration {
	return clock.WallOrigin.Sub(p.WallOrigin)
}
