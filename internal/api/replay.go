package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pico-markets/oracle/internal/api/httpserver"
)

// replayQueue serves past rounds to streams. All subscribers at one round share its read, its encodings and its slots, whatever
// the cache holds. Rounds are loaded in ascending passes, so the subscribers of one round join those of the next, and the number
// of reads follows the number of rounds instead of the number of subscribers (journal/serving-large-rounds.md).
type replayQueue struct {
	server *Server
	slots  *httpserver.Slots
	// baseContext has the priority of the queue's worker steps.
	baseContext context.Context
	// encoders admits one subscriber per worker. Other requests would otherwise wait for a step of each subscriber.
	encoders *semaphore.Weighted

	mutex  sync.Mutex
	rounds map[replayKey]*sharedRound
	// A round that is first requested during currentPass waits for nextPass, so no stream can starve those after it.
	currentPass, nextPass []*sharedRound
	loaderCount           int
}

// replayKey selects the first published round from number on, in one revision of the store.
type replayKey struct{ revision, number uint64 }

// sharedRound exists while a subscriber waits for it or sends it.
type sharedRound struct {
	key replayKey
	// holderCount is guarded by the queue's mutex. ctx ends when it returns to 0.
	holderCount int
	ctx         context.Context
	cancel      context.CancelFunc
	// round and err are set before loaded is closed.
	loaded chan struct{}
	round  *encodedRound
	err    error
}

func newReplayQueue(baseContext context.Context, server *Server, slots *httpserver.Slots) *replayQueue {
	return &replayQueue{server: server, slots: slots, baseContext: baseContext, rounds: map[replayKey]*sharedRound{},
		encoders: semaphore.NewWeighted(int64(server.options.Limits.Workers))}
}

// acquireRound returns the round of key with its selected parts encoded. Unless it fails, the caller calls release after its write.
func (q *replayQueue) acquireRound(ctx context.Context, key replayKey, selected representation) (_ *encodedRound, release func(), _ error) {
	shared := q.addHolder(key)
	err := q.waitForLoad(ctx, shared)
	if err == nil {
		err = q.encodeParts(ctx, shared, selected)
	}
	if err != nil {
		q.removeHolder(shared)
		return nil, nil, err
	}
	stopWatching := q.slots.WatchHolder(ctx)
	return shared.round, func() { stopWatching(); q.removeHolder(shared) }, nil
}

func (q *replayQueue) waitForLoad(ctx context.Context, shared *sharedRound) error {
	select {
	case <-shared.loaded:
		return shared.err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(q.server.options.Limits.SubscriberTimeout):
		return q.server.newBulkLimitError()
	}
}

func (q *replayQueue) encodeParts(ctx context.Context, shared *sharedRound, selected representation) error {
	if err := q.encoders.Acquire(ctx, 1); err != nil {
		return err
	}
	defer q.encoders.Release(1)
	return q.server.workers.RunStep(shared.ctx, func() error { shared.round.encodeParts(selected); return nil })
}

func (q *replayQueue) addHolder(key replayKey) *sharedRound {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shared := q.rounds[key]
	if shared == nil {
		shared = &sharedRound{key: key, loaded: make(chan struct{})}
		shared.ctx, shared.cancel = context.WithCancel(q.baseContext)
		q.rounds[key], q.nextPass = shared, append(q.nextPass, shared)
		if q.loaderCount < q.server.options.Limits.Workers {
			q.loaderCount++
			go q.loadRounds()
		}
	}
	shared.holderCount++
	return shared
}

func (q *replayQueue) removeHolder(shared *sharedRound) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if shared.holderCount--; shared.holderCount == 0 {
		delete(q.rounds, shared.key)
		shared.cancel()
	}
}

func (q *replayQueue) loadRounds() {
	for shared := q.takeNextRound(); shared != nil; shared = q.takeNextRound() {
		shared.err = q.loadRound(shared)
		close(shared.loaded)
	}
}

// takeNextRound returns nil, and removes the calling loader, if no round waits.
func (q *replayQueue) takeNextRound() *sharedRound {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.currentPass) == 0 {
		q.currentPass, q.nextPass = q.nextPass, nil
		slices.SortFunc(q.currentPass, func(a, b *sharedRound) int { return cmp.Compare(a.key.number, b.key.number) })
	}
	if len(q.currentPass) == 0 {
		q.loaderCount--
		return nil
	}
	shared := q.currentPass[0]
	// The array would otherwise retain every round of the pass.
	q.currentPass[0] = nil
	q.currentPass = q.currentPass[1:]
	return shared
}

func (q *replayQueue) loadRound(shared *sharedRound) error {
	s := q.server
	release, err := q.slots.Reserve(shared.ctx, s.countSlots(jsonRoundCost))
	if err != nil {
		return err
	}
	context.AfterFunc(shared.ctx, release)
	return s.workers.RunStep(shared.ctx, func() (err error) {
		shared.round, err = s.rounds.loadAtOrAfter(shared.key.number)
		return err
	})
}
