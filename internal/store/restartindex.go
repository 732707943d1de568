package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// savedRestart is the first header of an incarnation whose round or parent is in a gap. With it, a node that has started at
// a checkpoint or pruned its rounds still shows a client which rounds a restart has dropped.
type savedRestart struct {
	First chain.CertifiedHeader `json:"first"`
	// AfterRound means that no other incarnation lies between it and that of First. No header proves that, so it is a source's claim.
	AfterRound uint64 `json:"after_round"`
}

type restartSet struct {
	mutex         sync.Mutex
	byIncarnation map[uint64]*savedRestart
}

// ListRestarts returns, in order, the first header of up to limit incarnations above afterRound.
// It fails if a gap or damage may hide one.
func (s *Store) ListRestarts(afterRound uint64, limit int) (headers []chain.CertifiedHeader, _ error) {
	for current := s.tip.Load(); len(headers) < limit && current.header.Incarnation > afterRound; {
		first, err := s.findStoredRestart(current, afterRound)
		if err != nil {
			saved := s.findSavedRestart(afterRound)
			if saved == nil {
				return nil, fmt.Errorf("the first restart after round %d: %w", afterRound, err)
			}
			first = &saved.First
		}
		headers, afterRound = append(headers, *first), first.Incarnation
	}
	return headers, nil
}

// findStoredRestart returns the first header of the first incarnation above afterRound, if the stored rounds prove it.
func (s *Store) findStoredRestart(current *tip, afterRound uint64) (*chain.CertifiedHeader, error) {
	first, err := s.findFirstRound(current, func(header *chain.Header) bool { return header.Incarnation > afterRound })
	// The parent shows that no earlier restart qualifies, unless its round number does.
	if err == nil && first.Header.PreviousRound > afterRound {
		_, err = s.getRecordPart(current, first.Header.Height/2-1, headerPart)
	}
	if err != nil {
		return nil, err
	}
	return new(chain.NewCertifiedHeader(first)), nil
}

// findSavedRestart returns the first restart above afterRound, or nil if the saved ones may lack it.
func (s *Store) findSavedRestart(afterRound uint64) *savedRestart {
	for next := s.getSavedRestart(afterRound); next != nil; next = s.getSavedRestart(next.First.Incarnation) {
		// A jump without a proof can leave one of a dropped branch.
		if s.checkInChain(&next.First.Header) != nil {
			continue
		}
		if next.AfterRound <= afterRound {
			return next
		}
		break
	}
	return nil
}

// getSavedRestart returns the lowest saved incarnation above afterRound, or nil.
func (s *Store) getSavedRestart(afterRound uint64) (next *savedRestart) {
	s.restarts.mutex.Lock()
	defer s.restarts.mutex.Unlock()
	for incarnation, saved := range s.restarts.byIncarnation {
		if incarnation > afterRound && (next == nil || incarnation < next.First.Incarnation) {
			next = saved
		}
	}
	return next
}

// checkInChain returns nil if header is the newest one, or has its leaf.
func (s *Store) checkInChain(header *chain.Header) error {
	if latest := s.LatestHeader(); header.Height >= latest.Height {
		if header.Hash() != latest.Hash() {
			return fmt.Errorf("round %d %w", header.Round, ErrConflict)
		}
		return nil
	}
	return s.checkLeaf(header)
}

// ListMissingRestarts returns, for each gap that hides a restart, the round above which PutRestart must supply the first one.
func (s *Store) ListMissingRestarts() (afterRounds []uint64, _ error) {
	current := s.tip.Load()
	for _, skipped := range current.gaps {
		var afterRound uint64
		if skipped.First > 1 {
			before, err := s.getRecordPart(current, skipped.First-1, headerPart)
			if err != nil {
				return afterRounds, err
			}
			afterRound = before.round.Header.Incarnation
		}
		after, err := s.getRecordPart(current, skipped.Last+1, headerPart)
		if err != nil {
			return afterRounds, err
		}
		for afterRound < after.round.Header.Incarnation && afterRound < after.round.Header.PreviousRound {
			saved := s.findSavedRestart(afterRound)
			if saved == nil {
				afterRounds = append(afterRounds, afterRound)
				break
			}
			afterRound = saved.First.Incarnation
		}
	}
	return afterRounds, nil
}

// PutRestart verifies and durably stores the untrusted first header of the first incarnation above afterRound. It needs the header's
// leaf and committee, and ignores a header whose parent is stored.
func (s *Store) PutRestart(first *chain.CertifiedHeader, afterRound uint64) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if !first.FollowsRestart() || first.Incarnation <= afterRound {
		return fmt.Errorf("round %d follows no restart above round %d", first.Round, afterRound)
	}
	if current := s.tip.Load(); current.findGap(first.Height/2) < 0 && current.findGap(first.Height/2-1) < 0 {
		return nil
	}
	if err := cmp.Or(first.CheckHash(), s.checkInChain(&first.Header)); err != nil {
		return fmt.Errorf("restart %d: %w", first.Incarnation, err)
	}
	committee, err := s.Committee(first.CommitteeHash)
	if err == nil {
		err = first.VerifyLink(s.segments.networkID, committee, &first.Certificate)
	}
	if err != nil {
		return fmt.Errorf("restart %d: %w", first.Incarnation, err)
	}
	return s.writeRestart(first, afterRound)
}

// writeRestart durably stores a verified header, unless it adds nothing. It requires repairMutex.
func (s *Store) writeRestart(first *chain.CertifiedHeader, afterRound uint64) error {
	saved := &savedRestart{*first, min(afterRound, first.PreviousRound)}
	s.restarts.mutex.Lock()
	known := s.restarts.byIncarnation[first.Incarnation]
	s.restarts.mutex.Unlock()
	if known != nil && known.AfterRound <= saved.AfterRound && known.First.Hash() == first.Hash() {
		return nil
	}
	payload, err := json.Marshal(saved)
	if err == nil {
		err = s.files.writeSyncedFile(s.getRestartPath(first.Incarnation), payload)
	}
	if err != nil {
		return fmt.Errorf("store restart %d: %w", first.Incarnation, err)
	}
	s.addRestarts(saved)
	return nil
}

func (s *Store) addRestarts(restarts ...*savedRestart) {
	s.restarts.mutex.Lock()
	defer s.restarts.mutex.Unlock()
	if s.restarts.byIncarnation == nil {
		s.restarts.byIncarnation = map[uint64]*savedRestart{}
	}
	for _, saved := range restarts {
		s.restarts.byIncarnation[saved.First.Incarnation] = saved
	}
}

func (s *Store) getRestartPath(incarnation uint64) string {
	return filepath.Join(s.directory, restartsDirectoryName, fmt.Sprintf("%012d", incarnation))
}

// saveRestartsUpTo copies the restarts up to that of header out of the stored rounds. It skips those that are lost,
// which ListMissingRestarts then reports. It requires repairMutex.
func (s *Store) saveRestartsUpTo(header *chain.Header) error {
	current := s.tip.Load()
	for afterRound := uint64(0); afterRound < header.Incarnation; {
		first, err := s.findFirstRound(current, func(header *chain.Header) bool { return header.Incarnation > afterRound })
		if err != nil {
			return ignoreIrrecoverable(err)
		}
		// Without the parent, only the header's own previous_round rules out an earlier restart.
		if _, err := s.getRecordPart(current, first.Header.Height/2-1, headerPart); first.Header.Height > 2 && err != nil {
			afterRound = math.MaxUint64
		}
		if first.Header.FollowsRestart() {
			if err := s.writeRestart(new(chain.NewCertifiedHeader(first)), afterRound); err != nil {
				return err
			}
		}
		afterRound = first.Header.Incarnation
	}
	return nil
}

// removeRestartsAfter durably removes the restarts whose first header is above height.
func (s *Store) removeRestartsAfter(height uint64) error {
	s.restarts.mutex.Lock()
	defer s.restarts.mutex.Unlock()
	for _, incarnation := range slices.Sorted(maps.Keys(s.restarts.byIncarnation)) {
		if s.restarts.byIncarnation[incarnation].First.Height <= height {
			continue
		}
		path := s.getRestartPath(incarnation)
		if err := errors.Join(os.RemoveAll(path), s.files.syncPath(filepath.Dir(path))); err != nil {
			return err
		}
		delete(s.restarts.byIncarnation, incarnation)
	}
	return nil
}

func (s *Store) loadRestarts() error {
	restarts, err := readDirectory[savedRestart](s, restartsDirectoryName)
	s.addRestarts(restarts...)
	return err
}
