package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The backoff of a failing endpoint, and of a subscription that no endpoint serves.
const (
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = time.Second
)

// addJitter returns a random duration from half of delay to delay.
func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }

// endpointPool orders the endpoints by health and preference. A failing endpoint is probed in the
// background, so that no read pays for finding out whether it has recovered.
type endpointPool struct {
	endpoints []*endpoint
	probe     func(context.Context, *endpoint) (isHealthy bool)
	tasks     *backgroundTasks

	mutex    sync.Mutex
	failures map[*endpoint]*failureState
}

// failureState exists from an endpoint's failure until its next good answer.
type failureState struct {
	delay             time.Duration
	failedAt, retryAt time.Time
	isProbing         bool
}

func newEndpointPool(endpoints []*endpoint, tasks *backgroundTasks, probe func(context.Context, *endpoint) bool) *endpointPool {
	return &endpointPool{endpoints: endpoints, probe: probe, tasks: tasks, failures: map[*endpoint]*failureState{}}
}

// orderEndpoints returns the healthy endpoints in order of preference, and then the others from the
// oldest failure on. If all are failing, backoff is the time until one may be asked again.
func (p *endpointPool) orderEndpoints() (endpoints []*endpoint, backoff time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.failures) == 0 {
		return p.endpoints, 0
	}
	getFailureTime := func(e *endpoint) (failedAt time.Time) {
		if state := p.failures[e]; state != nil {
			return state.failedAt
		}
		return failedAt
	}
	endpoints = slices.Clone(p.endpoints)
	slices.SortStableFunc(endpoints, func(a, b *endpoint) int { return getFailureTime(a).Compare(getFailureTime(b)) })
	if len(p.failures) == len(endpoints) {
		backoff = maxRetryDelay
		for _, state := range p.failures {
			backoff = min(backoff, time.Until(state.retryAt))
		}
		return endpoints, backoff
	}
	for _, e := range p.endpoints[:slices.Index(p.endpoints, endpoints[0])] {
		p.startProbe(e, p.failures[e])
	}
	return endpoints, 0
}

// hasBetterEndpoint reports whether a healthy endpoint is preferred to the healthy e.
func (p *endpointPool) hasBetterEndpoint(e *endpoint) bool {
	endpoints, _ := p.orderEndpoints()
	return slices.Index(p.endpoints, endpoints[0]) < slices.Index(p.endpoints, e)
}

// startProbe requires the mutex.
func (p *endpointPool) startProbe(e *endpoint, state *failureState) {
	if state.isProbing || time.Now().Before(state.retryAt) {
		return
	}
	state.isProbing = true
	p.tasks.start(func(ctx context.Context) {
		isHealthy := p.probe(ctx, e)
		if isHealthy {
			p.recordSuccess(e)
			return
		}
		p.recordFailure(e, maxRetryDelay)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		state.isProbing = false
	})
}

func (p *endpointPool) recordSuccess(e *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.failures, e)
}

// recordFailure doubles the backoff of e up to maxDelay. Failures within one backoff count once.
func (p *endpointPool) recordFailure(e *endpoint, maxDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.failures[e]
	if state == nil {
		state = &failureState{}
		p.failures[e] = state
	}
	state.failedAt = time.Now()
	if !state.failedAt.Before(state.retryAt) {
		state.delay = min(max(2*state.delay, minRetryDelay), maxDelay)
	}
	state.retryAt = state.failedAt.Add(addJitter(state.delay))
}
