package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// checkpointRetryInterval spaces the writes after a failed one, other than those of a handover or a truncation.
	checkpointRetryInterval = time.Minute
	// maxRoundSaveWait is how long a read waits for the write of its round. A healthy disk needs a few milliseconds.
	maxRoundSaveWait = 250 * time.Millisecond
)

// errFileChanged means that the comparison with the checkpoint of another process is outdated.
var errFileChanged = errors.New("another process has replaced the checkpoint file")

// checkpointSaver writes each new checkpoint before a read returns its round, so that the next process after a crash
// knows every round that this one has returned. Neither a failed nor a slow write stops a read.
type checkpointSaver struct {
	client         *Client
	writes, timers failover.RecurringTask
	// saved is the checkpoint of the last complete write, and attempted that of the last started one. Both begin as the root of trust.
	saved, attempted atomic.Pointer[Checkpoint]
	// hasFailed describes the last write. isSlow is set from a wait that has timed out until a write succeeds in time.
	hasFailed, isSlow atomic.Bool
	// savedCommittee is the last one that was written beside the file.
	savedCommittee atomic.Pointer[chain.Committee]
}

func newCheckpointSaver(c *Client) (*checkpointSaver, error) {
	s, root := &checkpointSaver{client: c}, c.trust.GetCheckpoint()
	s.saved.Store(root)
	s.attempted.Store(root)
	if root.Header.Round == 0 && c.file.path != "" {
		// A file that cannot be created is probably a wrong path. One that exists must not prevent a restart on a full disk.
		return s, c.file.checkWritable()
	}
	return s, nil
}

func (s *checkpointSaver) needsWrite() bool {
	c := s.client
	return c.file.path != "" && c.trust.GetCheckpoint() != s.saved.Load() && c.trust.GetFork() == nil
}

// saveIfDue writes the current checkpoint, and waits briefly for that. While writes fail or are slow, it waits only
// for one that creates the file, or adds a handover or a truncation.
func (s *checkpointSaver) saveIfDue(ctx context.Context) {
	if !s.needsWrite() {
		return
	}
	c := s.client
	// In a halt, no round follows that would repeat a failed write.
	defer s.timers.StartIfDue(c.tasks, time.Now(), 0, func(ctx context.Context) {
		for ctxtime.Sleep(ctx, maxBackgroundWait) && s.needsWrite() {
			s.saveIfDue(ctx)
		}
	})
	current, attempted := c.trust.GetCheckpoint(), s.attempted.Load()
	isUrgent := attempted.Header.Round == 0 || len(current.Terms) > len(attempted.Terms) || current.Truncation != attempted.Truncation
	// A running write may hold an earlier checkpoint, but the one after it does not.
	for start, writeCount := time.Now(), 0; writeCount < 2 && s.needsWrite(); writeCount++ {
		var interval, timeout time.Duration
		if s.hasFailed.Load() && !isUrgent {
			interval = checkpointRetryInterval
		}
		done, isStarted := s.writes.StartIfDue(c.tasks, time.Now(), interval, s.runWrite)
		switch {
		case isUrgent && (isStarted || !s.isSlow.Load()):
			timeout = maxBackgroundWait
		case s.isSlow.Load() || s.hasFailed.Load():
			return
		default:
			timeout = maxRoundSaveWait
		}
		isDone := failover.WaitForTask(ctx, done, timeout-time.Since(start))
		if !isDone && ctx.Err() == nil {
			s.isSlow.Store(true)
		}
		if !isDone || isStarted {
			return
		}
	}
}

func (s *checkpointSaver) runWrite(ctx context.Context) {
	start := time.Now()
	s.attempted.Store(s.client.trust.GetCheckpoint())
	err := s.save(ctx)
	if ctx.Err() != nil {
		return
	}
	s.hasFailed.Store(err != nil)
	s.isSlow.Store(time.Since(start) >= maxRoundSaveWait)
	if err != nil && !errors.Is(err, ErrFork) {
		s.client.options.OnCheckpointError(err)
	}
}

// save writes the current checkpoint, unless it is saved or a fork has stopped the client.
func (s *checkpointSaver) save(ctx context.Context) error {
	for s.needsWrite() {
		compared, err := s.compareOtherWriter(ctx)
		if err == nil {
			err = s.replaceOlderFile(ctx, compared)
		}
		if !errors.Is(err, errFileChanged) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// comparison relates the client's checkpoint to the one in the file, which is nil if it was unreadable.
type comparison struct {
	own, stored *Checkpoint
	// truncation is the restart that has dropped the earlier one from the chain of the later one, or nil.
	truncation *TruncatedError
}

// compareOtherWriter compares the checkpoint that another process has written. It fails at a fork, and until the endpoints
// show that the two are on one chain, or that a restart has dropped the earlier one. So no write discards a header of another branch.
// It also fails if ctx is canceled, as Close does before its own write.
func (s *checkpointSaver) compareOtherWriter(ctx context.Context) (result comparison, err error) {
	c := s.client
	result.stored, _ = c.file.loadCheckpoint() // replaceOlderFile reports the error.
	result.own = c.trust.GetCheckpoint()
	if result.stored == nil {
		return result, nil
	}
	header := result.stored.GetCertifiedHeader()
	if header.HeaderHash == s.saved.Load().Header.Hash() || header.HeaderHash == result.own.Header.Hash() {
		return result, nil
	}
	endpoints, _ := c.pool.OrderEndpoints()
	proofCtx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	_, proofErr := c.trust.VerifyHeaders(proofCtx, source{endpoints[0], c, c.trust, true}, []*chain.CertifiedHeader{header},
		trust.Attachments{})
	if errors.Is(proofErr, ErrFork) {
		return result, proofErr
	} else if errors.Is(ctx.Err(), context.Canceled) {
		return result, ctx.Err()
	}

	result.own = c.trust.GetCheckpoint()
	earlier, later := result.stored, result.own
	if earlier.Header.Round > later.Header.Round {
		earlier, later = later, earlier
	} else if errors.Is(proofErr, errNoProof) || proofErr != nil && proofCtx.Err() != nil {
		return result, fmt.Errorf("checkpoint file %s keeps round %d of another process until an endpoint proves its branch: %w",
			c.file.path, header.Round, proofErr)
	}
	ctx, cancel = context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	result.truncation, err = failover.Hedge(ctx, endpoints, 0, func(ctx context.Context, e *apiclient.Client) (*TruncatedError, error) {
		truncations, err := c.trust.FindTruncation(ctx, c.newSource(e), &earlier.Header, later.GetCertifiedHeader())
		return truncations.Merge(), err
	})
	return result, err
}

// replaceOlderFile keeps a newer header of another process, and merges the truncations and the acknowledgements of both.
func (s *checkpointSaver) replaceOlderFile(ctx context.Context, compared comparison) error {
	c, checkpoint := s.client, *compared.own
	lock, err := c.file.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	stored, err := c.file.loadCheckpoint()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if checkpoint.UnconfirmedFrom = c.findUnconfirmedRound(); stored != nil {
		isCompared := compared.stored != nil && compared.stored.Header.Hash() == stored.Header.Hash()
		// The next write compares a later header of the same incarnation.
		isKept := stored.Header.Round > checkpoint.Header.Round && stored.Header.Incarnation == checkpoint.Header.Incarnation
		if !isCompared && !isKept {
			return errFileChanged
		}
		c.trust.ImportTruncations(c.file.loadState().Acknowledged, stored.Truncation, compared.truncation)
		if stored.Header.Round > checkpoint.Header.Round {
			checkpoint = *stored
		}
	}
	current := c.trust.GetCheckpoint()
	checkpoint.Truncation = current.Truncation
	if err := c.file.saveState(&checkpoint, c.trust.GetTruncationLog().Acknowledged); err != nil {
		return err
	}
	if !reflect.DeepEqual(&checkpoint, stored) {
		committee := c.trust.GetLoadedCommittee(checkpoint.Header.CommitteeHash)
		if s.savedCommittee.Swap(committee) == committee && stored != nil {
			committee = nil
		}
		if err := c.file.save(&checkpoint, committee); err != nil {
			s.savedCommittee.Store(nil)
			return err
		}
	}
	if current.Header.Round != compared.own.Header.Round {
		current = compared.own
	}
	s.saved.Store(current)
	return nil
}
