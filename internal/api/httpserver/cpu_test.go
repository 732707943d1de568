package httpserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestUrgentStepOvertakesWaitingSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepDuration = time.Millisecond
		workers := NewWorkers(1, 100)
		var steps errgroup.Group
		for range 1000 {
			steps.Go(func() error {
				return workers.RunStep(t.Context(), func() error { time.Sleep(stepDuration); return nil })
			})
		}
		synctest.Wait()

		start := time.Now()
		require.NoError(t, workers.RunStep(MarkUrgent(t.Context()), func() error { return nil }))
		require.Equal(t, stepDuration, time.Since(start))
		require.NoError(t, steps.Wait())
	})
}

func TestSmallReadsOvertakeHistoryButNoUrgentStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepDuration = time.Millisecond
		workers := NewWorkers(1, 100)
		var steps errgroup.Group
		measureWait := func(loadCtx, ctx context.Context) time.Duration {
			for range 1000 {
				steps.Go(func() error {
					return workers.RunStep(loadCtx, func() error { time.Sleep(stepDuration); return nil })
				})
			}
			synctest.Wait()
			start := time.Now()
			require.NoError(t, workers.RunStep(ctx, func() error { return nil }))
			return time.Since(start)
		}
		require.Equal(t, stepDuration, measureWait(t.Context(), MarkSmallRead(t.Context())))
		require.NoError(t, steps.Wait())
		require.Equal(t, stepDuration, measureWait(MarkSmallRead(t.Context()), MarkUrgent(t.Context())))
		require.NoError(t, steps.Wait())
	})
}
