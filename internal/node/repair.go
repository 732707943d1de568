package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	repairRetryInterval = time.Second
	// repairInterval keeps a long repair within the rate at which a peer admits sync requests.
	repairInterval = 50 * time.Millisecond
	repairTimeout  = 5 * time.Second
)

// repairer refetches damaged history from random members. The store verifies what they send.
type repairer struct {
	store   *store.Store
	logger  *slog.Logger
	pending atomic.Pointer[repairRequest]
}

type repairRequest struct {
	peer     chain.MemberKey
	response chan *wire.SyncResponse
}

// offerResponse reports whether response answers the pending request.
func (r *repairer) offerResponse(peer chain.MemberKey, response *wire.SyncResponse) bool {
	request := r.pending.Load()
	if request == nil || request.peer != peer || !r.pending.CompareAndSwap(request, nil) {
		return false
	}
	request.response <- response
	return true
}

func (r *repairer) run(ctx context.Context, network *p2p.Network) {
	for interval := repairRetryInterval; ctxtime.Sleep(ctx, interval); {
		interval = repairRetryInterval
		heights := r.store.DamagedHeights()
		if len(heights) == 0 {
			select {
			case <-r.store.DamageFound():
			case <-ctx.Done():
			}
			interval = repairInterval
			continue
		}
		members := network.ListConnectedMembers()
		if len(members) == 0 {
			continue
		}
		// A random run keeps one that no peer can serve from blocking the others.
		height, peer := heights[rand.N(len(heights))], members[rand.N(len(members))]
		if err := r.repairFrom(ctx, network, peer, height); err == nil {
			interval = repairInterval
		} else if ctx.Err() == nil {
			r.logger.Warn("cannot repair damaged history from a peer, retrying", "from_height", height, "peer", peer, "error", err)
		}
	}
}

func (r *repairer) repairFrom(ctx context.Context, network *p2p.Network, peer chain.MemberKey, height uint64) error {
	response, err := r.fetchHistory(ctx, network, peer, height)
	if err != nil {
		return err
	}
	return r.store.Repair(response.Rounds, response.GetCommittees()...)
}

func (r *repairer) fetchHistory(ctx context.Context, network *p2p.Network, peer chain.MemberKey, height uint64) (*verification.Response, error) {
	request := &repairRequest{peer, make(chan *wire.SyncResponse, 1)}
	r.pending.Store(request)
	defer r.pending.Store(nil)
	message := &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{IsRepair: true}}}
	if err := sendEnvelopes(network, replica.Envelope{To: []chain.MemberKey{peer}, Message: message}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case response := <-request.response:
		return verification.DecodeResponse(response, height)
	}
}
