package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// maxDamagedCount bounds the damage set. Repair and the next scrub find what did not fit.
const maxDamagedCount = 1024

// damageSet is a bounded set of round indexes.
type damageSet struct {
	mutex   sync.Mutex
	indexes map[uint64]bool
}

func (d *damageSet) add(index uint64) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.indexes == nil {
		d.indexes = map[uint64]bool{}
	}
	if isAdded = !d.indexes[index] && len(d.indexes) < maxDamagedCount; isAdded {
		d.indexes[index] = true
	}
	return isAdded
}

func (d *damageSet) remove(index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.indexes, index)
}

func (d *damageSet) list() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.indexes))
}

func (s *Store) reportDamage(index uint64, cause error) {
	if s.damage.add(index) {
		s.options.Logger.Warn("found damaged history", "height", 2*index, "error", cause)
		s.damageFound.Notify()
	}
}

// DamageFound holds a signal, for one receiver, once DamagedHeights or TakeDamagedTranscripts has a new round.
func (s *Store) DamageFound() <-chan struct{} { return s.damageFound }

// DamagedHeights returns, in increasing order, the first height of each run of damaged rounds that
// reads or the scrub have found. Fetch rounds from such a height on, and pass them to Repair.
// It does no I/O if nothing is damaged.
func (s *Store) DamagedHeights() (heights []uint64) {
	firstIndex, previous := s.FirstHeight()/2, uint64(0)
	for _, index := range s.damage.list() {
		start := index
		for ; start > max(firstIndex, previous+1); start-- {
			if _, err := s.segments.readRecord(start - 1); !errors.Is(err, ErrDamaged) {
				break
			}
		}
		// Moving the entry to the start of its run keeps the next call from reading the run again.
		// Repair reports the rest of the run.
		if start < index {
			if _, err := s.segments.readRecord(index); errors.Is(err, ErrDamaged) {
				s.damage.remove(index)
				if previous == 0 || start > previous+1 {
					s.damage.add(start)
				}
			}
		}
		if previous == 0 || start > previous+1 {
			heights = append(heights, 2*start)
		}
		previous = index
	}
	return heights
}

// Repair verifies consecutive rounds from an untrusted source against the stored parent of the
// first, and durably replaces the stored ones. Rounds beyond the newest stored one are ignored.
// committees supplies lost documents that the rounds name; the others are ignored.
func (s *Store) Repair(rounds []*chain.Round, committees ...*chain.Committee) error {
	current := s.tip.Load()
	if end := slices.IndexFunc(rounds, func(round *chain.Round) bool { return round.Header.Height > current.header.Height }); end >= 0 {
		rounds = rounds[:end]
	}
	if len(rounds) == 0 {
		return nil
	}
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) {
		if index := slices.IndexFunc(committees, func(c *chain.Committee) bool { return c.Hash() == hash }); index >= 0 {
			return committees[index], nil
		}
		return s.Committee(hash)
	}
	parent, err := s.verifyReplacement(current, rounds, getCommittee)
	if err != nil {
		return fmt.Errorf("repair from height %d: %w", rounds[0].Header.Height, err)
	}
	for _, committee := range committees {
		isNamed := func(round *chain.Round) bool {
			return slices.Contains(ListCommitteeHashes(&round.Header), committee.Hash())
		}
		if slices.ContainsFunc(rounds, isNamed) {
			if err := s.PutCommittee(committee); err != nil {
				return err
			}
		}
	}
	records, err := s.newRecords(parent, rounds)
	if err != nil {
		return err
	}
	return s.replaceRecords(current, records)
}

// verifyReplacement returns the parent of rounds, or nil if they start at the first stored round.
func (s *Store) verifyReplacement(current *tip, rounds []*chain.Round, getCommittee func(chain.Hash) (*chain.Committee, error)) (*record, error) {
	first := &rounds[0].Header
	if current.checkpoint.index != 0 && first.Hash() == current.checkpoint.hash {
		committee, err := getCommittee(first.CommitteeHash)
		if err != nil {
			return nil, err
		}
		return nil, errors.Join(rounds[0].Verify(current.header.NetworkID, committee), chain.VerifyChain(chain.StandardVerifier{}, first, rounds[1:], getCommittee))
	}
	if first.Height <= 2 && current.checkpoint.index == 0 {
		return nil, chain.VerifyChain(chain.StandardVerifier{}, s.options.Genesis.Header(), rounds, getCommittee)
	}
	parent, err := s.getRecord(current, first.Height/2-1)
	if err != nil {
		return nil, err
	}
	return parent, chain.VerifyChain(chain.StandardVerifier{}, &parent.round.Header, rounds, getCommittee)
}

// replaceRecords writes only the records that are unreadable, so that a torn write harms no intact one.
func (s *Store) replaceRecords(current *tip, records []*record) error {
	var damagedRun []*record
	for index, replacement := range records {
		stored, err := s.segments.readRecord(replacement.index())
		if err != nil {
			damagedRun = append(damagedRun, replacement)
		} else if header := &replacement.round.Header; stored.round.Header.Hash() != header.Hash() {
			return fmt.Errorf("replacement of round %d with hash %s %w", header.Round, header.Hash(), ErrConflict)
		}
		if len(damagedRun) > 0 && (err == nil || index == len(records)-1) {
			if err := s.segments.writeRecords(damagedRun); err != nil {
				return err
			}
			s.options.Logger.Info("repaired damaged history", "height", 2*damagedRun[0].index(), "round_count", len(damagedRun))
			damagedRun = nil
		}
	}
	for _, replacement := range records {
		s.damage.remove(replacement.index())
	}
	// Reading the successor reports it if the run of damage continues.
	if _, err := s.getRecord(current, records[len(records)-1].index()+1); !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotPublished) {
		return err
	}
	return nil
}
