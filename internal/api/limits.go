package api

import (
	"context"
	"fmt"
	"runtime"
	"time"
)

// Limits that do not depend on the role.
const (
	maxHeaderBytes      = 16 << 10
	maxRangeRounds      = 1000
	defaultRangeRounds  = 100
	maxSelectedPairs    = 512
	maxHandoversPerPage = 256
	defaultStatsRounds  = 100

	readTimeout  = 10 * time.Second
	writeTimeout = time.Minute
	idleTimeout  = 2 * time.Minute
	// bulkQueueTimeout bounds the wait for one of MaxBulkRequests.
	bulkQueueTimeout = 2 * time.Second
)

// Limits bound the resources that clients can take. All but RequestsPerSecond must be positive.
type Limits struct {
	MaxConnections int
	// MaxSubscribers are counted within MaxConnections.
	MaxSubscribers int
	// SubscriberTimeout is how long a write to a subscriber may block before it is dropped.
	SubscriberTimeout time.Duration
	// RequestsPerSecond delays requests and new connections beyond that rate, because a refusal
	// would cost as much CPU as an answer. 0 is unlimited.
	RequestsPerSecond int
	// MaxBulkRequests bounds the concurrent requests for ranges, reveals, statistics and evidence.
	MaxBulkRequests int
	MaxStatsRounds  int
	// Workers read and encode history, each for at most WorkerDutyPercent of the time.
	Workers           int
	WorkerDutyPercent int
	CachedRounds      int
}

// NewValidatorLimits returns limits that leave most of one core to the protocol.
func NewValidatorLimits() Limits {
	return Limits{MaxConnections: 256, MaxSubscribers: 64, SubscriberTimeout: 10 * time.Second, RequestsPerSecond: 1000,
		MaxBulkRequests: 8, MaxStatsRounds: 1000, Workers: 1, WorkerDutyPercent: 25, CachedRounds: 8}
}

// NewGatewayLimits returns limits for a process that only serves reads.
func NewGatewayLimits() Limits {
	return Limits{MaxConnections: 20_000, MaxSubscribers: 16_000, SubscriberTimeout: 10 * time.Second,
		MaxBulkRequests: 128, MaxStatsRounds: 3000, Workers: max(2, runtime.GOMAXPROCS(0)/2), WorkerDutyPercent: 100, CachedRounds: 256}
}

func (l *Limits) validate() error {
	if min(l.MaxConnections, l.MaxSubscribers, l.MaxBulkRequests, l.MaxStatsRounds, l.Workers, l.WorkerDutyPercent, l.CachedRounds) < 1 ||
		l.SubscriberTimeout <= 0 || l.RequestsPerSecond < 0 || l.WorkerDutyPercent > 100 {
		return fmt.Errorf("API limits are %+v, expected positive values and a WorkerDutyPercent of at most 100", *l)
	}
	return nil
}

// maxWorkBurst is how long a worker may run before it owes a pause. While a goroutine runs on the
// only core, the Go runtime polls sockets just every 10 ms, so yielding would not suffice.
const maxWorkBurst = 500 * time.Microsecond

// workerPool runs the steps of expensive requests in arrival order. A step takes about a
// millisecond at most and never writes to a client, so no request can hold a worker.
type workerPool struct {
	// idleWorkers holds the pause that each idle worker owes.
	idleWorkers chan pauseDebt
	dutyPercent time.Duration
}

type pauseDebt struct{ endsAt time.Time }

func newWorkerPool(limits Limits) *workerPool {
	pool := &workerPool{make(chan pauseDebt, limits.Workers), time.Duration(limits.WorkerDutyPercent)}
	for range limits.Workers {
		pool.idleWorkers <- pauseDebt{}
	}
	return pool
}

func (p *workerPool) runStep(ctx context.Context, step func() error) error {
	var debt pauseDebt
	select {
	case debt = <-p.idleWorkers:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { p.idleWorkers <- debt }()
	if pause := time.Until(debt.endsAt); pause > p.computePause(maxWorkBurst) {
		time.Sleep(pause)
	}
	start := time.Now()
	err := step()
	elapsed := time.Since(start)
	// The cap keeps a step that was descheduled, or a paused process, from stalling reads afterwards.
	debt.endsAt = start.Add(max(0, debt.endsAt.Sub(start)) + elapsed + p.computePause(min(elapsed, 10*maxWorkBurst)))
	return err
}

func (p *workerPool) computePause(work time.Duration) time.Duration {
	return work * (100 - p.dutyPercent) / p.dutyPercent
}
