package node

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/ingest"
)

const (
	// forkSearchTimeout bounds one search, and the pause after it, so false claims take at most half of the repairer's time.
	forkSearchTimeout = 10 * time.Second
	maxConflictCount  = 4096
	// lagCheckInterval spaces the requests to lagging members, which are rarely on another branch.
	lagCheckInterval = 10 * time.Second
)

// conflictSet holds, by peer, the height of an unverified round that may contradict the stored chain.
type conflictSet struct {
	mutex   sync.Mutex
	heights map[chain.MemberKey]uint64
}

func (c *conflictSet) addConflict(peer chain.MemberKey, height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heights == nil || len(c.heights) >= maxConflictCount {
		c.heights = map[chain.MemberKey]uint64{}
	}
	c.heights[peer] = height
}

func (c *conflictSet) keepPeers(peers []chain.MemberKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.heights, func(peer chain.MemberKey, _ uint64) bool { return !slices.Contains(peers, peer) })
}

// takeConflict removes a random entry, so that no peer can displace another. The height is 0 if there is none.
func (c *conflictSet) takeConflict() (peer chain.MemberKey, height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.heights) > 0 {
		peer = slices.Collect(maps.Keys(c.heights))[rand.N(len(c.heights))]
		height = c.heights[peer]
		delete(c.heights, peer)
	}
	return peer, height
}

// observeResponse sees the responses for the replica, which can verify a contradiction only under the committee of its tip.
func (r *repairer) observeResponse(peer chain.MemberKey, response *wire.SyncResponse) {
	if len(response.GetRounds()) == 0 || r.store == nil {
		return
	}
	round, err := chain.DecodeRound(response.GetRounds()[0].GetRound())
	if err == nil && chain.CheckSameChain(r.store.LatestHeader(), &round.Header) != nil {
		r.conflicts.addConflict(peer, round.Header.Height)
	}
}

// observeStatus notes the tip of a peer that lags. It may be on a shorter branch, which no status can show.
func (r *repairer) observeStatus(peer chain.MemberKey, message *wire.Message) {
	if message.GetStatus() == nil || r.store == nil {
		return
	}
	if height := (max(message.GetHeight(), 1) - 1) &^ 1; height >= r.store.FirstHeight() && height < r.store.LatestHeight() {
		r.laggingTips.addConflict(peer, height)
	}
}

// takeLaggingMember returns the tip of one connected member per lagCheckInterval, or else the height 0.
func (r *repairer) takeLaggingMember(network *p2p.Network) (peer chain.MemberKey, height uint64) {
	if time.Now().Before(r.nextLagCheckAt) {
		return peer, 0
	}
	r.laggingTips.keepPeers(network.ListConnectedMembers())
	if peer, height = r.laggingTips.takeConflict(); height != 0 {
		r.nextLagCheckAt = time.Now().Add(lagCheckInterval)
	}
	return peer, height
}

// searchFork asks one peer with a conflicting round, or else a lagging member, for its rounds, until one proves a fork.
func (r *repairer) searchFork(ctx context.Context, network *p2p.Network) {
	startedAt := time.Now()
	if startedAt.Before(r.nextSearchAt) {
		return
	}
	peer, height := r.conflicts.takeConflict()
	isLagging := height == 0
	if isLagging {
		peer, height = r.takeLaggingMember(network)
	}
	if height == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forkSearchTimeout)
	defer cancel()
	lastIndex := min(height, r.store.LatestHeight()) / 2
	err := ingest.SearchFork(r.store, r.store.FirstHeight()/2, lastIndex, func(index uint64) (*chain.Round, error) {
		time.Sleep(repairInterval)
		response, err := r.sendRequest(ctx, network, peer, 2*index, &wire.SyncRequest{IsRepair: true, IsProbe: true})
		if err != nil {
			return nil, err
		}
		return response.Rounds[0], nil
	})
	if isLagging && errors.Is(err, context.DeadlineExceeded) {
		// A member that cannot advance may send no further status.
		r.laggingTips.addConflict(peer, height)
	}
	// The store logs a fork.
	if !errors.Is(err, store.ErrFork) {
		r.logger.Debug("a peer's conflicting round proves no fork", "peer", peer, "height", height, "error", err)
	}
	r.nextSearchAt = time.Now().Add(time.Since(startedAt))
}
