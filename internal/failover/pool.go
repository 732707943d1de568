// Package failover selects the endpoint of each read: it orders endpoints by health, hedges slow attempts, and shares concurrent fetches.
// It verifies nothing.
package failover

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/internal/apiclient"
)

// The backoff of a failing endpoint, and of a subscription that no endpoint serves.
const (
	MinRetryDelay = 25 * time.Millisecond
	MaxRetryDelay = time.Second
)

// AddJitter returns a random duration from half of delay to delay.
func AddJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }

// Options configure a Pool.
type Options struct {
	// Endpoints are in order of preference.
	Endpoints []*apiclient.Client
	// Timeout bounds one attempt.
	Timeout    time.Duration
	HedgeDelay time.Duration
	// IsHedgeAdaptive shortens the first HedgeDelay of a LatestRead to the endpoint's latency, under continuous load.
	IsHedgeAdaptive bool
	Probe           func(context.Context, *apiclient.Client) (isHealthy bool)
	// OnError observes each failure that ReportFailure records, and may be nil.
	OnError func(endpointName string, err error)
	Tasks   *Tasks
}

// Pool orders the endpoints by health and preference. A failing endpoint is probed in the
// background, so that no read pays for finding out whether it has recovered.
type Pool struct {
	Options
	// readSlots holds one element per running read of each kind but LatestRead.
	readSlots map[ReadKind]chan struct{}
	// hasLatestReadFailed describes the last LatestRead.
	hasLatestReadFailed atomic.Bool

	mutex    sync.Mutex
	failures map[*apiclient.Client]*failureState
}

// failureState exists from an endpoint's failure until its next good answer.
type failureState struct {
	delay             time.Duration
	failedAt, retryAt time.Time
	probes            RecurringTask
}

// NewPool returns a pool whose endpoints all count as healthy.
func NewPool(options Options) *Pool {
	readSlots := map[ReadKind]chan struct{}{BulkRead: make(chan struct{}, MaxBulkReads), SmallRead: make(chan struct{}, MaxSmallReads)}
	return &Pool{Options: options, readSlots: readSlots, failures: map[*apiclient.Client]*failureState{}}
}

// OrderEndpoints returns the healthy endpoints in order of preference, and then the others from the
// oldest failure on. If all are failing, backoff is the time until one may be asked again.
func (p *Pool) OrderEndpoints() (endpoints []*apiclient.Client, backoff time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.failures) == 0 {
		return p.Endpoints, 0
	}
	getFailureTime := func(e *apiclient.Client) (failedAt time.Time) {
		if state := p.failures[e]; state != nil {
			return state.failedAt
		}
		return failedAt
	}
	endpoints = slices.Clone(p.Endpoints)
	slices.SortStableFunc(endpoints, func(a, b *apiclient.Client) int { return getFailureTime(a).Compare(getFailureTime(b)) })
	if len(p.failures) == len(endpoints) {
		backoff = MaxRetryDelay
		for _, state := range p.failures {
			backoff = min(backoff, time.Until(state.retryAt))
		}
		return endpoints, backoff
	}
	for _, e := range p.Endpoints[:slices.Index(p.Endpoints, endpoints[0])] {
		p.startProbe(e, p.failures[e])
	}
	return endpoints, 0
}

// HasBetterEndpoint reports whether a healthy endpoint is preferred to the healthy e.
func (p *Pool) HasBetterEndpoint(e *apiclient.Client) bool {
	endpoints, _ := p.OrderEndpoints()
	return slices.Index(p.Endpoints, endpoints[0]) < slices.Index(p.Endpoints, e)
}

// startProbe requires the mutex.
func (p *Pool) startProbe(e *apiclient.Client, state *failureState) {
	if time.Now().Before(state.retryAt) {
		return
	}
	state.probes.StartIfDue(p.Tasks, time.Now(), 0, func(ctx context.Context) {
		if p.Probe(ctx, e) {
			p.RecordSuccess(e)
		} else {
			p.recordFailure(e, MaxRetryDelay)
		}
	})
}

// RecordSuccess marks e as healthy.
func (p *Pool) RecordSuccess(e *apiclient.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.failures, e)
}

// recordFailure doubles the backoff of e up to maxDelay. Failures within one backoff count once.
func (p *Pool) recordFailure(e *apiclient.Client, maxDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.failures[e]
	if state == nil {
		state = &failureState{}
		p.failures[e] = state
	}
	state.failedAt = time.Now()
	if !state.failedAt.Before(state.retryAt) {
		state.delay = min(max(2*state.delay, MinRetryDelay), maxDelay)
	}
	state.retryAt = state.failedAt.Add(AddJitter(state.delay))
}
