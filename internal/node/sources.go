package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// peerSources has a historysync.Source for each connected peer. network must be set before the first request.
type peerSources struct {
	network atomic.Pointer[p2p.Network]

	mutex  sync.Mutex
	byPeer map[chain.MemberKey]*peerSource
}

type peerSource struct {
	*historysync.PeerSource
	// connected ends with the connection.
	connected  context.Context
	disconnect context.CancelFunc
}

// addPeer replaces the source of an earlier connection.
func (s *peerSources) addPeer(peer chain.MemberKey) *peerSource {
	s.removePeer(peer)
	source := new(peerSource)
	source.connected, source.disconnect = context.WithCancel(context.Background())
	source.PeerSource = historysync.NewPeerSource(peer, source.connected.Done(), func(request *wire.Message) error {
		// Only this node's own gaps cause these requests, and the read rate would admit 90 rounds a second.
		if query := request.GetSyncRequest(); query.GetLastRoundCount() > 1 || query.GetLeafCount() > 0 {
			s.network.Load().ExemptReply(peer)
		}
		return sendEnvelopes(s.network.Load(), replica.Envelope{To: []chain.MemberKey{peer}, Message: request})
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPeer == nil {
		s.byPeer = map[chain.MemberKey]*peerSource{}
	}
	s.byPeer[peer] = source
	return source
}

func (s *peerSources) removePeer(peer chain.MemberKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if source := s.byPeer[peer]; source != nil {
		source.disconnect()
		delete(s.byPeer, peer)
	}
}

// findSource returns nil unless peer is connected.
func (s *peerSources) findSource(peer chain.MemberKey) *peerSource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byPeer[peer]
}

// offerResponse reports whether response answers an open request.
func (s *peerSources) offerResponse(peer chain.MemberKey, response *wire.SyncResponse) bool {
	source := s.findSource(peer)
	return source != nil && source.OfferResponse(response)
}

// listMembers returns the connected peers of the mesh in random order, so that nodes do not all ask the same one.
func (s *peerSources) listMembers() (sources []historysync.Source) {
	members := s.network.Load().ListConnectedMembers()
	for _, index := range rand.Perm(len(members)) {
		if source := s.findSource(members[index]); source != nil {
			sources = append(sources, source)
		}
	}
	return sources
}
