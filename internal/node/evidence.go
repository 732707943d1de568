package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// conflictPauseFactor times the duration of a verification follows it, so that faulty members can occupy only 5% of a core.
const conflictPauseFactor = 19

// evidenceWriter stores evidence as it arrives. No vote depends on that, so a failure does not stop the node.
type evidenceWriter struct {
	store     *store.Store
	networkID chain.Hash
	logger    *slog.Logger
	added     wakeup.Signal

	mutex sync.Mutex
	// conflicts has at most one element per member, in order of arrival.
	conflicts []replica.Conflict
}

// addOutput stores the verified evidence of output, and leaves its conflicts to run.
func (w *evidenceWriter) addOutput(output *replica.Output) {
	for _, evidence := range output.Evidence {
		w.storeEvidence(evidence)
	}
	for _, conflict := range output.Conflicts {
		if w.store.NeedsEvidence(conflict.Evidence) {
			w.mutex.Lock()
			w.conflicts = replica.AppendConflict(w.conflicts, conflict)
			w.mutex.Unlock()
			w.added.Notify()
		}
	}
}

// run verifies and stores conflicts until ctx ends.
func (w *evidenceWriter) run(ctx context.Context) {
	for ctx.Err() == nil {
		if duration, isFound := w.storeNextConflict(); isFound {
			ctxtime.Sleep(ctx, conflictPauseFactor*duration)
			continue
		}
		select {
		case <-ctx.Done():
		case <-w.added:
		}
	}
}

// storeRemaining follows the end of run and of the protocol loop.
func (w *evidenceWriter) storeRemaining() {
	for isFound := true; isFound; {
		_, isFound = w.storeNextConflict()
	}
}

// storeNextConflict stores the oldest conflict if it is valid, and returns the duration of its verification.
func (w *evidenceWriter) storeNextConflict() (duration time.Duration, isFound bool) {
	w.mutex.Lock()
	if len(w.conflicts) == 0 {
		w.mutex.Unlock()
		return 0, false
	}
	next := w.conflicts[0]
	w.conflicts = w.conflicts[1:]
	w.mutex.Unlock()

	startedAt := time.Now()
	err := next.Evidence.Verify(chain.StandardVerifier{}, w.networkID, next.Committee)
	if duration = time.Since(startedAt); err == nil {
		w.storeEvidence(next.Evidence)
	}
	return duration, true
}

func (w *evidenceWriter) storeEvidence(evidence *chain.Evidence) {
	if !w.store.NeedsEvidence(evidence) {
		return
	}
	w.logger.Warn("a member signed conflicting messages", "member_index", evidence.Member, "height", evidence.Height, "committee",
		evidence.CommitteeHash)
	if err := w.store.PutEvidence(evidence); err != nil {
		w.logger.Error("cannot store evidence", "height", evidence.Height, "error", err)
	}
}
