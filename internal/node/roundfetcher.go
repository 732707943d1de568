package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Recipients of one request. Outsiders have their own count, so any number of them delays no request to the mesh.
// They are asked because the members that dial a node with a lost home are unknown to it; all 256 take 3.2 s.
const (
	meshRecipientCount     = 2
	outsiderRecipientCount = 16
	// fetchTimeout is the least time between two requests to one peer.
	fetchTimeout = 5 * time.Second
)

// roundFetcher implements p2p.Handler while there is no replica. It requests the round of a trusted header.
type roundFetcher struct {
	trusted *chain.Header
	// results receives the first verified response.
	results chan fetchedRound

	mutex sync.Mutex
	// requests has an entry for each connected peer.
	requests  map[chain.MemberKey]roundRequest
	lastError error
}

type roundRequest struct {
	// dueAt is the time of the connection, or the timeout of the last request.
	dueAt  time.Time
	isOpen bool
}

type fetchedRound struct {
	round      *chain.Round
	committees []*chain.Committee
}

func newRoundFetcher(trusted *chain.Header) *roundFetcher {
	return &roundFetcher{trusted: trusted, results: make(chan fetchedRound, 1), requests: map[chain.MemberKey]roundRequest{}}
}

func (f *roundFetcher) Connect(peer chain.MemberKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests[peer] = roundRequest{dueAt: time.Now()}
}

func (f *roundFetcher) Disconnect(peer chain.MemberKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.requests, peer)
}

func (*roundFetcher) SetRoundTrip(chain.MemberKey, time.Duration) {}

func (f *roundFetcher) Receive(peer chain.MemberKey, payload []byte) {
	message, err := decodeMessage(payload)
	if err != nil || !message.GetSyncResponse().GetIsRepair() || !f.closeRequest(peer) {
		return
	}
	if err := f.deliverResponse(message.GetSyncResponse()); err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.lastError = err
	}
}

// closeRequest reports whether peer had an open request.
func (f *roundFetcher) closeRequest(peer chain.MemberKey) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request := f.requests[peer]
	f.requests[peer] = roundRequest{dueAt: request.dueAt}
	return request.isOpen
}

func (f *roundFetcher) deliverResponse(encoded *wire.SyncResponse) error {
	response, err := verification.DecodeResponse(encoded, f.trusted.Height)
	if err != nil {
		return err
	}
	committees, err := verifyCheckpointRound(f.trusted, response)
	if err != nil {
		return err
	}
	select {
	case f.results <- fetchedRound{response.Rounds[0], committees}:
	default:
	}
	return nil
}

// newRequest addresses the peers that have been due for longest, so a peer that reconnects waits behind the others.
func (f *roundFetcher) newRequest(meshPeers []chain.MemberKey, now time.Time) replica.Envelope {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	peers := slices.SortedFunc(maps.Keys(f.requests), func(a, b chain.MemberKey) int {
		return f.requests[a].dueAt.Compare(f.requests[b].dueAt)
	})
	remainingCounts := map[bool]int{true: meshRecipientCount, false: outsiderRecipientCount}
	var recipients []chain.MemberKey
	for _, peer := range peers {
		isInMesh := slices.Contains(meshPeers, peer)
		if remainingCounts[isInMesh] > 0 && !now.Before(f.requests[peer].dueAt) {
			remainingCounts[isInMesh]--
			f.requests[peer] = roundRequest{dueAt: now.Add(fetchTimeout), isOpen: true}
			recipients = append(recipients, peer)
		}
	}
	request := &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{IsRepair: true, IsProbe: true}}
	return replica.Envelope{To: recipients, Message: &wire.Message{Height: f.trusted.Height, Body: request}}
}

func (f *roundFetcher) getLogAttributes() []any {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	attributes := []any{"round", f.trusted.Round, "peer_count", len(f.requests)}
	if f.lastError != nil {
		attributes = append(attributes, "last_error", f.lastError)
	}
	return attributes
}
