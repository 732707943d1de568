package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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
	// supplierTimeout is how long staged rounds wait for the member that sent them. A member that limits
	// the rate of a repair ignores requests for minutes.
	supplierTimeout = 15 * time.Minute
	// A run that no member can supply takes at most 1/repairDutyDivisor of the time, or one search every maxRepairPause.
	repairDutyDivisor = 10
	maxRepairPause    = time.Minute
)

// repairer refetches damaged history from random members. The store verifies what they send.
type repairer struct {
	store   *store.Store
	logger  *slog.Logger
	pending atomic.Pointer[repairRequest]

	conflicts, laggingTips       conflictSet
	nextSearchAt, nextLagCheckAt time.Time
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

// repairAttempt is the state of one damaged run between two requests.
type repairAttempt struct {
	// repair is nil until the first request, and again while the run waits for dueAt after a failure.
	repair *store.RunRepair
	// excluded holds the members that cannot supply the next round.
	excluded map[chain.MemberKey]bool
	// supplier has sent the last staged rounds, at progressAt.
	supplier          chain.MemberKey
	isSupplierFast    bool
	progressAt, dueAt time.Time
}

func (a *repairAttempt) resetAttempt(dueAt time.Time) {
	if a.repair != nil {
		a.repair.Close()
	}
	*a = repairAttempt{dueAt: dueAt}
}

// run sends one request at a time, for the run that has waited longest, so that none blocks another.
func (r *repairer) run(ctx context.Context, network *p2p.Network) {
	attempts := map[uint64]*repairAttempt{}
	defer updateAttempts(attempts, nil)
	for ctxtime.Sleep(ctx, repairInterval) {
		r.searchFork(ctx, network)
		heights, members := r.store.DamagedHeights(), network.ListConnectedMembers()
		updateAttempts(attempts, heights)
		heights = slices.DeleteFunc(heights, func(height uint64) bool { return attempts[height].dueAt.After(time.Now()) })
		if len(heights) == 0 || len(members) == 0 {
			select {
			case <-r.store.DamageFound():
			case <-time.After(repairRetryInterval):
			case <-ctx.Done():
			}
			continue
		}

		height := slices.MinFunc(heights, func(a, b uint64) int { return attempts[a].dueAt.Compare(attempts[b].dueAt) })
		err := attempts[height].advanceRepair(r.store, height, members, func(peer chain.MemberKey, repair *store.RunRepair) (bool, error) {
			return r.extendRepair(ctx, network, peer, repair)
		})
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot repair damaged history from a peer, retrying", "from_height", height, "error", err)
		}
	}
}

// updateAttempts leaves one attempt for each of the sorted heights.
func updateAttempts(attempts map[uint64]*repairAttempt, heights []uint64) {
	for height, attempt := range attempts {
		if _, isDamaged := slices.BinarySearch(heights, height); !isDamaged {
			attempt.resetAttempt(time.Time{})
			delete(attempts, height)
		}
	}
	for _, height := range heights {
		if attempts[height] == nil {
			attempts[height] = new(repairAttempt)
		}
	}
}

// advanceRepair makes one request for the run at height. It stays with a member until that fails or is slow, because
// few may hold old rounds. It returns an error once it has found no further part of the run that a member can supply.
func (a *repairAttempt) advanceRepair(
	rounds *store.Store, height uint64, members []chain.MemberKey, extendRepair func(chain.MemberKey, *store.RunRepair) (bool, error),
) (err error) {
	if a.repair == nil {
		*a = repairAttempt{excluded: map[chain.MemberKey]bool{}, progressAt: time.Now(), dueAt: time.Now().Add(repairRetryInterval)}
		if a.repair, err = rounds.StartRepair(height); err != nil {
			return err
		}
	}
	isExcluded := func(member chain.MemberKey) bool { return a.excluded[member] }
	peer, candidates := a.supplier, slices.DeleteFunc(slices.Clone(members), isExcluded)
	if !a.isSupplierFast && len(candidates) > 0 {
		peer = candidates[rand.N(len(candidates))]
	}

	requestedAt := time.Now()
	isComplete, err := extendRepair(peer, a.repair)
	a.dueAt, a.isSupplierFast = time.Now(), err == nil && time.Since(requestedAt) <= repairRetryInterval
	switch {
	case isComplete:
		a.resetAttempt(time.Now())
		return nil
	case err == nil:
		clear(a.excluded)
		a.supplier, a.progressAt = peer, time.Now()
		return nil
	}

	a.excluded[peer] = peer != a.supplier || !errors.Is(err, context.DeadlineExceeded) || time.Since(a.progressAt) > supplierTimeout
	if a.supplier != (chain.MemberKey{}) {
		// It may reconnect.
		candidates = append(candidates, a.supplier)
	}
	if len(slices.DeleteFunc(candidates, isExcluded)) > 0 && !errors.Is(err, store.ErrStagingFull) {
		return nil
	}
	return a.bisectRun(rounds, fmt.Errorf("peer %s: %w", peer, err))
}

// bisectRun continues with the second half of the remaining rounds. After the last round, it pauses the run and returns cause.
func (a *repairAttempt) bisectRun(rounds *store.Store, cause error) error {
	nextHeight := a.repair.GetNextHeight()
	if a.repair.SkipToHeight(nextHeight+rounds.CountDamagedRounds(nextHeight)/2*2) != nil {
		a.resetAttempt(time.Now().Add(min(max(repairDutyDivisor*time.Since(a.progressAt), repairRetryInterval), maxRepairPause)))
		return cause
	}
	clear(a.excluded)
	a.supplier = chain.MemberKey{}
	return nil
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
