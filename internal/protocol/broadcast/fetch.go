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
	// slowByteTime is 1 Mbit/s, shared with a proposal. Asking a third of the members while an answer
	// is in transit would saturate such a link.
	slowByteTime = 16 * time.Microsecond
	// repairFanout neighbors are asked for overdue entries at a time.
	repairFanout   = 2
	maxRepairShift = 5
)

// blockRequest keeps a proposer that does not answer from delaying the request to a certificate's signers.
type blockRequest struct {
	hash       chain.Hash
	isToSingle bool
	// isSearch marks the request of SearchBlock, which must delay no other either.
	isSearch bool
}

type repair struct {
	attemptCount int
	// askedCount rotates the requests through the members, nearest first.
	askedCount int
	dueAt      time.Duration
}

// RequireBlock reports whether a block or draft is held, and otherwise fetches it from holders.
func (e *Exchange) RequireBlock(hash chain.Hash, holders chain.Bitmap) (isHeld bool) {
	if e.pool.GetBlockOrDraft(hash) == nil {
		e.resolveBlock(hash)
	}
	if e.pool.GetBlockOrDraft(hash) != nil {
		return true
	}
	e.requestBlock(blockRequest{hash: hash, isToSingle: holders.Count() == 1}, holders)
	return false
}

// SearchBlock requests a missing block from candidates, which are not known to hold it.
func (e *Exchange) SearchBlock(hash chain.Hash, candidates chain.Bitmap) {
	e.requestBlock(blockRequest{hash: hash, isSearch: true}, candidates)
}

func (e *Exchange) requestBlock(request blockRequest, holders chain.Bitmap) {
	var transferTime time.Duration
	if !e.pool.IsSeal() && len(e.pool.Arrivals) > 0 {
		// While reveals keep arriving the missing ones are in transit, and copies would delay them.
		idleAt := e.FindIdleTime()
		e.members.Clock.ScheduleAt(idleAt)
		if !e.members.Clock.HasReached(idleAt) {
			return
		}
		missingSize := (e.pool.Possible.Count() - len(e.pool.Arrivals)) * len(e.pool.Arrivals[0].Encoded)
		transferTime = time.Duration(min(missingSize, maxAttachedSize)) * slowByteTime
	}

	retry := e.getRetry(request)
	chosen := retry.ChooseHolders(e.members, holders, transferTime)
	if chosen.Count() == 0 {
		return
	}
	for member := range chosen.All() {
		e.senders[member].unansweredCount++
	}
	holdings := e.describeHoldings(request.hash, e.pool.Members)
	e.members.SendToMembers(chosen, &wire.Message{Height: e.height, Body: &wire.Message_BlockRequest{BlockRequest: holdings}})
}

func (e *Exchange) getRetry(request blockRequest) *peers.Retry {
	if e.requests[request] == nil {
		if len(e.requests) == maxRequestCount {
			clear(e.requests)
		}
		e.requests[request] = new(peers.Retry)
	}
	return e.requests[request]
}

// resolveBlock tries the descriptions of hash until one gives the block.
func (e *Exchange) resolveBlock(hash chain.Hash) {
	for _, from := range e.senders {
		for _, candidate := range [...]*pool.Candidate{from.proposal, from.block, from.announcement} {
			if candidate == nil || !bytes.Equal(candidate.Description.GetHash(), hash[:]) {
				continue
			}
			block := e.pool.Resolve(candidate)
			if block != nil {
				return
			}
		}
	}
}

// NoteArrivals must follow each batch of messages.
func (e *Exchange) NoteArrivals() {
	if count := len(e.pool.Arrivals); count > e.arrivalCount {
		e.arrivalCount = count
		e.lastArrivalAt = e.members.Clock.Now
	}
	e.announceHoldings()
}

// FindIdleTime returns when the own link counts as idle, unless another entry arrives first.
func (e *Exchange) FindIdleTime() time.Duration { return e.lastArrivalAt + e.members.Timing.Idle }

// RepairEntries asks neighbors for the awaited entries that were due at dueAt and are overdue. That
// repairs packet loss and selective sending before the frozen sets can differ.
func (e *Exchange) RepairEntries(dueAt time.Duration, awaited chain.Bitmap) {
	m := e.members
	repairAt := max(dueAt+m.Timing.Overdue, e.repair.dueAt, e.FindIdleTime())
	m.Clock.ScheduleAt(repairAt)
	missing := awaited.Intersect(m.Others).Subtract(e.pool.Members)
	if !m.Clock.HasReached(repairAt) || missing.Count() == 0 {
		return
	}

	m.SendToMembers(e.takeNeighbors(), &wire.Message{Height: e.height, Body: &wire.Message_EntryRequest{EntryRequest: missing}})
	e.repair.dueAt = m.Clock.Now + m.Timing.Idle<<min(e.repair.attemptCount, maxRepairShift)
	e.repair.attemptCount++
	m.Clock.ScheduleAt(e.repair.dueAt)
}

// takeNeighbors returns the next repairFanout members by distance. A member whose own entry is missing is probably paused.
func (e *Exchange) takeNeighbors() chain.Bitmap {
	m := e.members
	neighbors := m.NewBitmap()
	for range m.ByDistance {
		member := m.ByDistance[e.repair.askedCount%len(m.ByDistance)]
		e.repair.askedCount++
		if m.Peers[member].IsConnected && e.pool.Members.Has(member) {
			neighbors.Set(member)
		}
		if neighbors.Count() == repairFanout {
			break
		}
	}
	return neighbors
}
