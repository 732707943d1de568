package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	maxRetryShift = 4
	// reliableAttemptCount attempts leave out the holders that are late or have misbehaved.
	reliableAttemptCount = 3
)

// retry schedules the requests for one missing item.
type retry struct {
	dueAt        time.Duration
	attemptCount int
	// askedCount rotates the requests through the holders.
	askedCount int
}

type blockRequest struct {
	member int
	hash   chain.Hash
}

// fetcher requests the entries and blocks that one height lacks, from the nearest holders first.
type fetcher struct {
	height *height
	// holdings is indexed by member: the entries that it claims to hold. claimed is their union.
	holdings                 []chain.Bitmap
	claimed, reliablyClaimed chain.Bitmap
	// overdue entries are requested from any neighbor.
	overdue       chain.Bitmap
	lastArrivalAt time.Duration
	entryRetries  map[int]*retry
	blockRetries  map[chain.Hash]*retry
	blockRequests map[blockRequest]bool
}

func newFetcher(h *height) fetcher {
	memberCount := len(h.roster.peers)
	return fetcher{height: h, holdings: make([]chain.Bitmap, memberCount), claimed: chain.NewBitmap(memberCount), reliablyClaimed: chain.NewBitmap(memberCount),
		entryRetries: map[int]*retry{}, blockRetries: map[chain.Hash]*retry{}, blockRequests: map[blockRequest]bool{}}
}

func (f *fetcher) noteHolder(member int, entries chain.Bitmap) {
	if f.holdings[member] != nil {
		entries = entries.Union(f.holdings[member])
	}
	f.holdings[member] = entries
	if !f.claimed.Contains(entries) {
		f.claimed = f.claimed.Union(entries.Intersect(f.height.pool.Possible))
	}
	// The backoff from unanswered requests to neighbors must not delay the request to the first reliable holder.
	h := f.height
	if isAbsent := h.pool.Possible.Has(member) && !h.pool.Members.Has(member); !isAbsent && !f.reliablyClaimed.Contains(entries) && !h.FindUnreliableMembers().Has(member) {
		for entry := range entries.Subtract(f.reliablyClaimed).All() {
			if state := f.entryRetries[entry]; state != nil && state.attemptCount > 0 {
				*state = retry{}
			}
		}
		f.reliablyClaimed = f.reliablyClaimed.Union(entries)
	}
}

// requestEntries asks for each missing entry whose timer is due.
func (f *fetcher) requestEntries() {
	h := f.height
	needed := f.claimed
	if f.overdue != nil {
		needed = needed.Union(f.overdue)
	}
	if h.pool.Members.Contains(needed) {
		return
	}
	clock, congestion := &h.replica.clock, h.measureCongestion()
	settleTime := h.roster.roundTrip/8 + congestion/2
	requests, unreliable := map[int]chain.Bitmap{}, h.FindUnreliableMembers()
	for member := range needed.Subtract(h.pool.Members).All() {
		state := f.entryRetries[member]
		if state == nil {
			// A nearby member's announcement often overtakes the last entries, which need no request.
			state = &retry{dueAt: clock.Now + settleTime, askedCount: len(f.entryRetries) / h.roster.getEntryBatchSize()}
			if f.overdue.Has(member) {
				state.dueAt = clock.Now
			}
			f.entryRetries[member] = state
		}
		// While entries keep arriving the link is the bottleneck, and duplicates would slow it further.
		isLinkBusy := (state.attemptCount > 0 || congestion > 0 || !h.pool.HasQuorum()) && !clock.HasReached(f.lastArrivalAt+settleTime)
		if !clock.HasReached(state.dueAt) || isLinkBusy {
			continue
		}
		isClaimed := f.claimed.Has(member)
		for _, holder := range f.chooseHolders(state, unreliable, func(holder int) bool { return !isClaimed || f.holdings[holder].Has(member) }) {
			if requests[holder] == nil {
				requests[holder] = chain.NewBitmap(len(h.roster.peers))
			}
			requests[holder].Set(member)
		}
	}
	for holder := 0; len(requests) > 0; holder++ {
		if request := requests[holder]; request != nil {
			f.sendEntryRequest(holder, request)
			delete(requests, holder)
		}
	}
}

func (f *fetcher) sendEntryRequest(holder int, members chain.Bitmap) {
	h := f.height
	h.replica.send(h.roster.peers[holder], h.newEntryRequest(members))
}

func (h *height) newEntryRequest(members chain.Bitmap) *wire.Message {
	return &wire.Message{Height: h.number, Body: &wire.Message_EntryRequest{EntryRequest: members}}
}

// requestBlock asks for the description of a block. isPending delays the first request, because a
// known description only lacks entries.
func (f *fetcher) requestBlock(hash chain.Hash, holders chain.Bitmap, isPending bool) {
	h := f.height
	state := f.blockRetries[hash]
	if state == nil {
		state = &retry{dueAt: h.replica.clock.Now}
		f.blockRetries[hash] = state
	}
	dueAt := state.dueAt
	if isPending && state.attemptCount == 0 {
		dueAt += h.roster.roundTrip / 2
	}
	if !h.replica.clock.HasReached(dueAt) {
		return
	}
	// A signer of a certificate may be disconnected, while any member that decided holds the block.
	isHolder := func(member int) bool { return holders.Has(member) || h.roster.peers[member].height > h.number }
	for _, holder := range f.chooseHolders(state, h.FindUnreliableMembers(), isHolder) {
		f.blockRequests[blockRequest{holder, hash}] = true
		h.replica.send(h.roster.peers[holder], &wire.Message{Height: h.number, Body: &wire.Message_BlockRequest{BlockRequest: hash[:]}})
	}
}

// takeBlockRequest reports whether a request to member for hash is open, and closes it.
func (f *fetcher) takeBlockRequest(member int, hash chain.Hash) bool {
	isOpen := f.blockRequests[blockRequest{member, hash}]
	delete(f.blockRequests, blockRequest{member, hash})
	return isOpen
}

// chooseHolders returns the next connected holders in order of distance, and schedules the retry.
// Retries ask several at once, because a faulty holder does not answer.
func (f *fetcher) chooseHolders(state *retry, unreliable chain.Bitmap, isHolder func(member int) bool) []int {
	roster, clock := f.height.roster, &f.height.replica.clock
	var holders []int
	for _, member := range roster.byDistance {
		if roster.peers[member].isConnected && isHolder(member) {
			holders = append(holders, member)
		}
	}
	if reliable := slices.DeleteFunc(slices.Clone(holders), unreliable.Has); len(reliable) > 0 && state.attemptCount < reliableAttemptCount {
		holders = reliable
	}
	chosen := make([]int, min(len(holders), 1+state.attemptCount, 3))
	var roundTrip time.Duration
	for index := range chosen {
		chosen[index] = holders[state.askedCount%len(holders)]
		state.askedCount++
		roundTrip = max(roundTrip, min(roster.peers[chosen[index]].roundTrip, 2*roster.roundTrip))
	}
	state.dueAt = clock.Now + roundTrip + f.height.measureCongestion() + roster.roundTrip/4<<min(state.attemptCount, maxRetryShift)
	state.attemptCount++
	clock.HasReached(state.dueAt)
	return chosen
}
