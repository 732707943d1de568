package node

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// forkSearchTimeout bounds one search, and the pause after it, so false claims occupy the search at most half of the time.
	forkSearchTimeout = 10 * time.Second
	maxConflictCount  = 4096
	// lagCheckInterval spaces the requests to lagging members, which are rarely on another branch.
	lagCheckInterval = 10 * time.Second
	// conflictPollInterval is the longest time until a reported conflict is searched.
	conflictPollInterval = 500 * time.Millisecond
)

// forkSearcher chooses the peers whose chains the validator compares with its own.
type forkSearcher struct {
	store   *store.Store
	syncer  *historysync.Syncer
	sources *peerSources
	logger  *slog.Logger

	conflicts, laggingTips conflictSet
	nextLagCheckAt         time.Time
}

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
func (f *forkSearcher) observeResponse(peer chain.MemberKey, response *wire.SyncResponse) {
	if len(response.GetRounds()) == 0 || f.store == nil {
		return
	}
	round, err := chain.DecodeRound(response.GetRounds()[0].GetRound())
	if err == nil && chain.CheckSameChain(f.store.LatestHeader(), &round.Header) != nil {
		f.conflicts.addConflict(peer, round.Header.Height)
	}
}

// observeStatus notes the tip of a peer that lags. It may be on a shorter branch, which no status can show.
func (f *forkSearcher) observeStatus(peer chain.MemberKey, message *wire.Message) {
	if message.GetStatus() == nil || f.store == nil {
		return
	}
	if height := (max(message.GetHeight(), 1) - 1) &^ 1; height >= f.store.FirstHeight() && height < f.store.LatestHeight() {
		f.laggingTips.addConflict(peer, height)
	}
}

// takeLaggingMember returns the tip of one connected member per lagCheckInterval, or else the height 0.
func (f *forkSearcher) takeLaggingMember(network *p2p.Network) (peer chain.MemberKey, height uint64) {
	if time.Now().Before(f.nextLagCheckAt) {
		return peer, 0
	}
	f.laggingTips.keepPeers(network.ListConnectedMembers())
	if peer, height = f.laggingTips.takeConflict(); height != 0 {
		f.nextLagCheckAt = time.Now().Add(lagCheckInterval)
	}
	return peer, height
}

// run searches until ctx ends.
func (f *forkSearcher) run(ctx context.Context, network *p2p.Network) {
	for pause := time.Duration(0); ctxtime.Sleep(ctx, max(pause, conflictPollInterval)); {
		startedAt := time.Now()
		f.searchFork(ctx, network)
		pause = time.Since(startedAt)
	}
}

// searchFork asks one peer with a conflicting round, or else a lagging member, for its rounds, until one proves a fork.
func (f *forkSearcher) searchFork(ctx context.Context, network *p2p.Network) {
	peer, height := f.conflicts.takeConflict()
	isLagging := height == 0
	if isLagging {
		peer, height = f.takeLaggingMember(network)
	}
	source := f.sources.findSource(peer)
	if height == 0 || source == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forkSearchTimeout)
	defer cancel()
	err := f.syncer.SearchFork(ctx, source, height)
	if isLagging && errors.Is(err, context.DeadlineExceeded) {
		// A member that cannot advance may send no further status.
		f.laggingTips.addConflict(peer, height)
	}
	// The store logs a fork.
	if !errors.Is(err, store.ErrFork) {
		f.logger.Debug("a peer's conflicting round proves no fork", "peer", peer, "height", height, "error", err)
	}
}
