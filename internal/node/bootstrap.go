package node

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const bootstrapRetryInterval = 200 * time.Millisecond

// peerTracker lists outsiders too: the members that dial a wiped node are not in its genesis committee.
type peerTracker struct {
	*receiver
	mutex sync.Mutex
	peers map[chain.MemberKey]bool
}

func (t *peerTracker) Connect(peer chain.MemberKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers[peer] = true
}

func (t *peerTracker) Disconnect(peer chain.MemberKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.peers, peer)
}

func (t *peerTracker) listPeers() []chain.MemberKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.peers))
}

// bootstrapStore fetches what the replica cannot start without: the checkpoint's round for an empty store, so that
// it never trusts an earlier committee, or the lost committees of the newest round. It returns nil if ctx ends first.
func (d *driver) bootstrapStore(ctx context.Context, h *home.Home) error {
	if d.store.LatestHeight() == 0 && d.checkpoint != nil && d.checkpoint.Header.Height > 0 {
		return d.fetchTrustedRound(ctx, h, &d.checkpoint.Header)
	}
	if d.store.CheckLatestCommittees() != nil {
		return d.fetchTrustedRound(ctx, h, d.store.LatestHeader())
	}
	return nil
}

func (d *driver) fetchTrustedRound(ctx context.Context, h *home.Home, trusted *chain.Header) error {
	listener, err := net.Listen("tcp", h.Config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	defer listener.Close()
	// There is no machine yet, so a closed inbox discards all but the responses.
	discarded, fetcher := newInbox(), new(repairer)
	discarded.close()
	tracker := &peerTracker{receiver: &receiver{discarded, fetcher, d.metrics}, peers: map[chain.MemberKey]bool{}}
	network, err := d.startNetwork(h, listener, tracker)
	if err != nil {
		return err
	}
	defer network.Close()
	var mesh []chain.MemberKey
	for _, member := range h.Genesis.Committee.Members {
		mesh = append(mesh, member.PublicKey)
	}
	network.SetMesh(mesh)

	progress := rate.Sometimes{Interval: progressInterval}
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, bootstrapRetryInterval) {
		peers := tracker.listPeers()
		progress.Do(func() {
			attributes := []any{"round", trusted.Round, "peer_count", len(peers)}
			if err != nil {
				attributes = append(attributes, "last_error", err)
			}
			d.logger.Info("fetching the checkpoint's round or lost committees from the genesis members and peer.seeds", attributes...)
		})
		if len(peers) == 0 {
			continue
		}

		var response *verification.Response
		var committees []*chain.Committee
		response, err = fetcher.fetchHistory(ctx, network, peers[rand.N(len(peers))], trusted.Height)
		if err == nil {
			committees, err = verifyCheckpointRound(trusted, response)
		}
		if err == nil {
			return d.storeTrustedRound(response.Rounds[0], committees)
		}
	}
	return nil
}

// verifyCheckpointRound checks the first round of response, and returns its store.ListCommitteeHashes documents.
func verifyCheckpointRound(trusted *chain.Header, response *verification.Response) (committees []*chain.Committee, err error) {
	round := response.Rounds[0]
	if round.Header.Hash() != trusted.Hash() {
		return nil, fmt.Errorf("round at height %d has hash %s, the checkpoint has %s", trusted.Height, round.Header.Hash(), trusted.Hash())
	}
	for _, hash := range store.ListCommitteeHashes(trusted) {
		committee := response.FindCommittee(hash)
		if committee == nil {
			return nil, fmt.Errorf("the response lacks committee %s", hash)
		}
		committees = append(committees, committee)
	}
	return committees, round.Verify(trusted.NetworkID, committees[0])
}

func (d *driver) storeTrustedRound(round *chain.Round, committees []*chain.Committee) error {
	for _, committee := range committees {
		if err := d.store.PutCommittee(committee); err != nil {
			return err
		}
	}
	if d.store.LatestHeight() > 0 {
		return nil
	}
	return d.store.StartAt(round)
}
