package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	repairRetryInterval = time.Second
	// repairInterval keeps a long repair within the rate at which a peer admits sync requests.
	repairInterval = 50 * time.Millisecond
	repairTimeout  = 5 * time.Second
	// maxRepairFailures in a row end a repair, whose staged rounds may be forged.
	maxRepairFailures = 32
)

// repairer refetches damaged history from random members. The store verifies what they send.
type repairer struct {
	store   *store.Store
	logger  *slog.Logger
	pending atomic.Pointer[repairRequest]

	conflicts    conflictSet
	nextSearchAt time.Time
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
		interval = repairInterval
		r.searchFork(ctx, network)
		heights := r.store.DamagedHeights()
		if len(heights) == 0 {
			select {
			case <-r.store.DamageFound():
			case <-time.After(repairRetryInterval):
			case <-ctx.Done():
			}
			continue
		}

		// A random run keeps one that no peer can serve from blocking the others.
		height := heights[rand.N(len(heights))]
		if err := r.repairRun(ctx, network, height); err != nil && ctx.Err() == nil {
			interval = repairRetryInterval
			r.logger.Warn("cannot repair damaged history from a peer, retrying", "from_height", height, "error", err)
		}
	}
}

// repairRun stays with a member until it fails or is slow, because few may hold old rounds.
func (r *repairer) repairRun(ctx context.Context, network *p2p.Network, height uint64) error {
	repair, err := r.store.StartRepair(height)
	if err != nil {
		return err
	}
	defer repair.Close()

	var peer chain.MemberKey
	mustChangePeer := true
	for failureCount := 0; ctx.Err() == nil; ctxtime.Sleep(ctx, repairInterval) {
		members := network.ListConnectedMembers()
		if len(members) == 0 {
			return errors.New("no member is connected")
		}
		if mustChangePeer {
			peer = members[rand.N(len(members))]
		}

		requestedAt := time.Now()
		isComplete, err := r.extendRepair(ctx, network, peer, repair)
		mustChangePeer = err != nil || time.Since(requestedAt) > repairRetryInterval
		switch {
		case isComplete:
			return nil
		case err == nil:
			failureCount = 0
		case repair.GetNextHeight() == height || failureCount == maxRepairFailures:
			return fmt.Errorf("peer %s: %w", peer, err)
		default:
			failureCount++
		}
	}
	return ctx.Err()
}

func (r *repairer) extendRepair(ctx context.Context, network *p2p.Network, peer chain.MemberKey, repair *store.RunRepair) (bool, error) {
	response, err := r.fetchHistory(ctx, network, peer, repair.GetNextHeight())
	if err != nil {
		return false, err
	}
	return repair.AddRounds(response.Rounds, response.GetCommittees()...)
}

func (r *repairer) fetchHistory(
	ctx context.Context, network *p2p.Network, peer chain.MemberKey, height uint64,
) (*verification.Response, error) {
	return r.sendRequest(ctx, network, peer, height, &wire.SyncRequest{IsRepair: true})
}

func (r *repairer) sendRequest(
	ctx context.Context, network *p2p.Network, peer chain.MemberKey, height uint64, body *wire.SyncRequest,
) (*verification.Response, error) {
	request := &repairRequest{peer, make(chan *wire.SyncResponse, 1)}
	r.pending.Store(request)
	defer r.pending.Store(nil)
	message := &wire.Message{Height: height, Body: &wire.Message_SyncRequest{SyncRequest: body}}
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
