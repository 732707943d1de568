package broadcast

import (
	"bytes"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxRequestCount bounds the retry state over any number of views. A view needs three at most.
	maxRequestCount = 16
	// slowByteTime is 1 Mbit/s, shared with a proposal. Asking a third of the members while an answer is in transit would saturate such a link.
	slowByteTime = 16 * time.Microsecond
	// repairFanout neighbors are asked for overdue entries at a time.
	repairFanout   = 2
	maxRepairShift = 5
)

// blockRequest keeps a proposer that does not answer from delaying the request to a certificate's signers.
type blockRequest struct {
	hash       chain.Hash
	isToSingle bool
}

type repair struct {
	attemptCount int
	// askedCount rotates the requests through the members, nearest first.
	askedCount int
	dueAt      time.Duration
}

// RequireBlock reports whether a block is held, and otherwise fetches it from holders.
func (e *Exchange) RequireBlock(hash chain.Hash, holders chain.Bitmap) bool {
	if e.pool.GetBlock(hash) != nil || e.resolveBlock(hash) {
		return true
	}
	var transferTime time.Duration
	if !e.pool.IsSeal() && len(e.pool.Arrivals) > 0 {
		// While reveals keep arriving the missing ones are in transit, and copies would delay them.
		idleAt := e.findIdleTime()
		if e.members.Clock.ScheduleAt(idleAt); !e.members.Clock.HasReached(idleAt) {
			return false
		}
		missingSize := (e.pool.Possible.Count() - len(e.pool.Arrivals)) * len(e.pool.Arrivals[0].Encoded)
		transferTime = time.Duration(min(missingSize, maxAttachedSize)) * slowByteTime
	}
	request := blockRequest{hash, holders.Count() == 1}
	if e.requests[request] == nil {
		if len(e.requests) == maxRequestCount {
			clear(e.requests)
		}
		e.requests[request] = new(peers.Retry)
	}
	if chosen := e.requests[request].ChooseHolders(e.members, holders, transferTime); chosen.Count() > 0 {
		for member := range chosen.All() {
			e.senders[member].unansweredCount++
		}
		e.members.SendToMembers(chosen, &wire.Message{Height: e.height, Body: &wire.Message_BlockRequest{BlockRequest: e.describeHoldings(hash, e.pool.Members)}})
	}
	return false
}

// resolveBlock tries every description of hash.
func (e *Exchange) resolveBlock(hash chain.Hash) bool {
	for _, from := range e.senders {
		for _, candidate := range [...]*pool.Candidate{from.proposal, from.block, from.announcement} {
			if candidate != nil && bytes.Equal(candidate.Description.GetHash(), hash[:]) && e.pool.Resolve(candidate) != nil {
				return true
			}
		}
	}
	return false
}

// NoteArrivals must follow each batch of messages.
func (e *Exchange) NoteArrivals() {
	if count := len(e.pool.Arrivals); count > e.arrivalCount {
		e.arrivalCount, e.lastArrivalAt = count, e.members.Clock.Now
	}
}

func (e *Exchange) findIdleTime() time.Duration { return e.lastArrivalAt + e.members.Timing.Idle }

// RepairEntries asks neighbors for the awaited entries that were due at dueAt and are overdue. That
// repairs packet loss and selective sending before the frozen sets can differ.
func (e *Exchange) RepairEntries(dueAt time.Duration, awaited chain.Bitmap) {
	m, state := e.members, &e.repair
	repairAt := max(dueAt+m.Timing.Overdue, state.dueAt, e.findIdleTime())
	missing := awaited.Intersect(m.Others).Subtract(e.pool.Members)
	if m.Clock.ScheduleAt(repairAt); !m.Clock.HasReached(repairAt) || missing.Count() == 0 {
		return
	}
	neighbors := m.NewBitmap()
	for range m.ByDistance {
		member := m.ByDistance[state.askedCount%len(m.ByDistance)]
		state.askedCount++
		// A neighbor whose own entry is missing is probably paused.
		if m.Peers[member].IsConnected && e.pool.Members.Has(member) {
			neighbors.Set(member)
		}
		if neighbors.Count() == repairFanout {
			break
		}
	}
	m.SendToMembers(neighbors, &wire.Message{Height: e.height, Body: &wire.Message_EntryRequest{EntryRequest: missing}})
	state.dueAt = m.Clock.Now + m.Timing.Idle<<min(state.attemptCount, maxRepairShift)
	state.attemptCount++
	m.Clock.ScheduleAt(state.dueAt)
}
