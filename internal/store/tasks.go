package store

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// The pause after a task of startTaskOnDemand is minOnDemandPause plus onDemandPauseFactor times its duration.
const (
	minOnDemandPause    = time.Second
	onDemandPauseFactor = 20
)

type periodicTask struct {
	name     string
	interval time.Duration
	run      func(context.Context) error
}

func (s *Store) listPeriodicTasks() []periodicTask {
	return []periodicTask{
		{"reload unreadable files", reloadInterval, s.reloadUnreadableFiles},
		{"write unsaved forks", reloadInterval, s.writeUnsavedForks},
		{"save dropped rounds", droppedRetryInterval, s.saveDroppedRounds},
		{"compact history", compactionInterval, s.Compact},
		{"scrub history", scrubInterval, s.scrubHistory},
		{"repair evidence", reloadInterval, s.repairEvidence},
		{"index proofs", proofIndexInterval, s.IndexProofs},
		{"sync the history tree", progressInterval, s.saveProgress},
	}
}

// startPeriodicTask runs task now, and again its interval after each return, until ctx ends.
func (s *Store) startPeriodicTask(ctx context.Context, task periodicTask) {
	s.background.Go(func() {
		for {
			if err := task.run(ctx); err != nil && ctx.Err() == nil {
				s.options.Logger.Error("store task failed", "task", task.name, "error", err)
			}
			if !ctxtime.Sleep(ctx, task.interval) {
				return
			}
		}
	})
}

// startTaskOnDemand runs task after each signal, until ctx ends. Any client can cause the signal, so a pause follows each run.
func (s *Store) startTaskOnDemand(ctx context.Context, name string, signal wakeup.Signal, task func(context.Context) error) {
	s.startPeriodicTask(ctx, periodicTask{name, minOnDemandPause, func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case <-signal:
		}
		start := time.Now()
		err := task(ctx)
		ctxtime.Sleep(ctx, onDemandPauseFactor*time.Since(start))
		return err
	}})
}
