package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/hashtree"
)

// The errors that the store's methods wrap.
var (
	// ErrLocked means that another process has the data directory open.
	ErrLocked = errors.New("in use by another process")
	// ErrNotPublished means that a round or height is beyond the newest stored one.
	ErrNotPublished = errors.New("not published")
	// ErrPruned means that a transcript is past its retention, or that a round precedes the store's checkpoint or retention.
	ErrPruned = errors.New("pruned")
	// ErrBeforeCheckpoint is the ErrPruned of a round.
	ErrBeforeCheckpoint = fmt.Errorf("precedes the store's checkpoint or retention: %w", ErrPruned)
	// ErrNotFound means that the store does not hold a transcript, a committee, or a price of a pair.
	ErrNotFound = errors.New("not found")
	// ErrDamaged means that stored data is unreadable. DamagedHeights then lists what to repair.
	ErrDamaged = disk.ErrDamaged
	// ErrDroppedTail means that damaged rounds follow the newest intact one.
	ErrDroppedTail = errors.New("the newest stored rounds stay damaged")
	// ErrLowDiskSpace means that a backfill or compaction would take the disk space that appends need.
	ErrLowDiskSpace = errors.New("too little disk space to backfill or compress more history")
	// ErrMissing means that a read needs a round that JumpTo has skipped.
	ErrMissing = errors.New("is in a gap of the stored rounds")
	// ErrHistoryMissing means that the store lacks hashes of the history tree.
	ErrHistoryMissing = hashtree.ErrMissing
	// ErrDuplicate means that an appended round is already stored.
	ErrDuplicate = errors.New("already stored")
	// ErrConflict means that an appended round contradicts the stored chain.
	ErrConflict = errors.New("conflicts with the stored chain")
	// ErrFork matches a *ForkError.
	ErrFork = errors.New("fork")
	// ErrBeforeFirstRound means that a time precedes the timestamp of the first round of the chain.
	ErrBeforeFirstRound = errors.New("before the first round")
	// ErrGap means that the parent of an appended round, or the child of a backfilled one, is not stored yet.
	ErrGap = errors.New("the adjacent round is not stored")
)

// errOtherNetwork is the ErrDamaged of an intact record with another network ID.
var errOtherNetwork = fmt.Errorf("%w, or belongs to another network", ErrDamaged)

// SkippedError reports a round that the chain skipped.
type SkippedError struct {
	Round uint64
	// NextRound is the published round whose header proves the gap.
	NextRound uint64
}

func (e *SkippedError) Error() string {
	return fmt.Sprintf("round %d was skipped, the next published round is %d", e.Round, e.NextRound)
}

// UnknownError reports a round that may have been certified before a restart, but whose certificate the chain lacks.
type UnknownError struct {
	Round uint64
	// NextRound is the next round of the chain, or 0 if none is stored.
	NextRound uint64
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("round %d is unknown after a restart", e.Round)
}

// The kinds of ErrDamaged of an intact record.
var (
	errOtherBranch = fmt.Errorf("%w: its leaf names another header", ErrDamaged)
	errUnlinked    = fmt.Errorf("%w: no hash links it to the newest stored round", ErrDamaged)
)

// errUnlinkedBeforeGap is the ErrMissing of an intact record whose leaf only a peer can supply.
var errUnlinkedBeforeGap = fmt.Errorf("the header that links it to the newest stored round %w", ErrMissing)

// isLost reports whether err is about missing or damaged data, as opposed to a failing system call.
func isLost(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound) }

// isIrrecoverable is isLost without I/O errors, after which the data may be readable again.
func isIrrecoverable(err error) bool { return isLost(err) && !errors.Is(err, syscall.EIO) }
