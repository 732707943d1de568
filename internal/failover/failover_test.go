package failover_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	hedgeDelay = time.Second
	timeout    = 5 * time.Second
)

// answer is what one endpoint returns after latency.
type answer struct {
	latency time.Duration
	err     error
}

func (a answer) waitForAnswer(ctx context.Context) (answer, error) {
	if !ctxtime.Sleep(ctx, a.latency) {
		return a, ctx.Err()
	}
	return a, a.err
}

var (
	healthy = answer{latency: 100 * time.Millisecond}
	hung    = answer{latency: time.Hour}
	refused = answer{10 * time.Millisecond, trust.ErrUnavailable}
)

// testPool has one endpoint for each answer. No endpoint is contacted.
type testPool struct {
	*failover.Pool
	answers     map[*apiclient.Client]answer
	isRecovered atomic.Bool
}

func newPool(t *testing.T, answers ...answer) *testPool {
	p := &testPool{answers: map[*apiclient.Client]answer{}}
	options := failover.Options{
		Timeout: timeout, HedgeDelay: hedgeDelay, Tasks: failover.NewTasks(),
		Probe: func(context.Context, *apiclient.Client) bool { return p.isRecovered.Load() },
	}
	t.Cleanup(options.Tasks.Stop)
	for _, answer := range answers {
		e, err := apiclient.New("http://127.0.0.1", apiclient.Options{})
		require.NoError(t, err)
		options.Endpoints, p.answers[e] = append(options.Endpoints, e), answer
	}
	p.Pool = failover.NewPool(options)
	return p
}

func (p *testPool) measureRead(ctx context.Context, kind failover.ReadKind) (time.Duration, error) {
	start := time.Now()
	_, err := failover.TryEndpoints(ctx, p.Pool, kind, func(ctx context.Context, e *apiclient.Client) (answer, error) {
		return p.answers[e].waitForAnswer(ctx)
	})
	return time.Since(start), err
}

func TestFailingEndpointDelaysOnlyTheFirstRead(t *testing.T) {
	for _, test := range []struct {
		kind  failover.ReadKind
		first answer
		delay time.Duration
	}{
		{failover.LatestRead, hung, hedgeDelay}, {failover.SmallRead, hung, hedgeDelay}, {failover.BulkRead, hung, timeout},
		{failover.LatestRead, refused, refused.latency}, {failover.BulkRead, refused, refused.latency},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPool(t, test.first, healthy)
			for _, expectedDuration := range []time.Duration{test.delay + healthy.latency, healthy.latency} {
				duration, err := p.measureRead(t.Context(), test.kind)
				require.NoError(t, err)
				require.Equal(t, expectedDuration, duration, "%+v", test)
			}
		})
	}
}

func TestProbeRestoresThePreferredEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(t, refused, healthy)
		_, err := p.measureRead(t.Context(), failover.SmallRead)
		require.NoError(t, err)
		for _, isRecovered := range []bool{false, true} {
			p.isRecovered.Store(isRecovered)
			time.Sleep(failover.MaxRetryDelay)
			p.OrderEndpoints()
			synctest.Wait()
			require.Equal(t, isRecovered, p.HasBetterEndpoint(p.Endpoints[1]))
		}
	})
}

func TestReadFailsWithEveryCauseOrAtOnceWithAPermanentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := newPool(t, answer{err: trust.ErrPruned}, answer{err: trust.ErrUnverifiable}, hung).measureRead(t.Context(),
			failover.SmallRead)
		for _, cause := range []error{trust.ErrPruned, trust.ErrUnverifiable, trust.ErrUnavailable} {
			require.ErrorIs(t, err, cause)
		}
		for _, permanent := range []error{trust.ErrFork, trust.ErrCheckpointExpired} {
			duration, err := newPool(t, answer{err: permanent}, healthy).measureRead(t.Context(), failover.LatestRead)
			require.ErrorIs(t, err, permanent)
			require.Zero(t, duration)
		}
	})
}

func TestBulkReadsQueueWithoutDelayingOtherKinds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := newPool(t, healthy), time.Now()
		var reads sync.WaitGroup
		for range 3 * failover.MaxBulkReads {
			reads.Go(func() {
				_, err := p.measureRead(t.Context(), failover.BulkRead)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		for _, kind := range []failover.ReadKind{failover.LatestRead, failover.SmallRead} {
			duration, err := p.measureRead(t.Context(), kind)
			require.NoError(t, err)
			require.Equal(t, healthy.latency, duration)
		}
		reads.Wait()
		require.Equal(t, 3*healthy.latency, time.Since(start))
	})
}

func TestHedgeReturnsTheFirstSuccessOrAllErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetch := func(ctx context.Context, a answer) (answer, error) { return a.waitForAnswer(ctx) }
		start := time.Now()
		winner, err := failover.Hedge(t.Context(), []answer{hung, refused, healthy, hung}, hedgeDelay, fetch)
		require.NoError(t, err)
		require.Equal(t, []any{healthy, hedgeDelay + refused.latency + healthy.latency}, []any{winner, time.Since(start)})

		_, err = failover.Hedge(t.Context(), []answer{refused, {err: trust.ErrPruned}}, hedgeDelay, fetch)
		require.ErrorIs(t, err, trust.ErrUnavailable)
		require.ErrorIs(t, err, trust.ErrPruned)
	})
}

func TestSharedFetchEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches failover.SharedFetches[int, answer]
		var fetchCount atomic.Int32
		var callers sync.WaitGroup
		start := time.Now()
		for _, deadline := range []time.Duration{time.Second, 2 * time.Second} {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), deadline)
				defer cancel()
				_, err := fetches.ShareFetch(ctx, 1, func(ctx context.Context) (answer, error) {
					fetchCount.Add(1)
					defer func() { assert.Equal(t, 2*time.Second, time.Since(start)) }()
					return hung.waitForAnswer(ctx)
				})
				assert.ErrorIs(t, err, context.DeadlineExceeded)
				assert.Equal(t, deadline, time.Since(start))
			})
		}
		callers.Wait()
		require.EqualValues(t, 1, fetchCount.Load())
	})
}

func TestLateCallerRepeatsAFetchWhoseResultIsOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches failover.SharedFetches[int, answer]
		go func() {
			_, _ = fetches.ShareFetch(t.Context(), 1, answer{time.Second, trust.ErrNotPublished}.waitForAnswer)
		}()
		synctest.Wait()
		isFinal := func(_ answer, err error) bool { return !errors.Is(err, trust.ErrNotPublished) }
		_, err := fetches.ShareOrRepeatFetch(t.Context(), 1, isFinal, healthy.waitForAnswer)
		require.NoError(t, err)
	})
}

func TestStopCancelsOnlyTheRunningTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks := failover.NewTasks()
		var results []error
		recordResult := func(ctx context.Context) {
			_, err := healthy.waitForAnswer(ctx)
			results = append(results, err)
		}
		tasks.Start(recordResult)
		tasks.Stop()
		<-tasks.Start(recordResult)
		require.Equal(t, []error{context.Canceled, nil}, results)
	})
}
