package store

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

const (
	// commitBatchSize bounds the staged records in memory.
	commitBatchSize = 256
	// reservedBytes of free space are not used for staging.
	reservedBytes = 256 << 20
)

// RunRepair replaces one run of damaged rounds with rounds from untrusted sources. Certificates do not
// suffice, because retired keys can certify any round of their term. So the rounds are staged in a
// temporary directory until they link by hash to an intact round. It is not safe for concurrent use.
type RunRepair struct {
	store *Store
	tip   *tip
	// parent precedes nextIndex. It is nil at the store's first round, and after SkipToHeight.
	parent                *record
	firstIndex, nextIndex uint64
	// lastRound is the number of the last round of the run.
	lastRound   uint64
	stagedBytes uint64
	// staged holds the records from firstIndex to nextIndex-1. It is nil while there are none.
	staged *segmentSet
}

// StartRepair begins at a height of DamagedHeights. The caller closes the result.
func (s *Store) StartRepair(height uint64) (_ *RunRepair, err error) {
	r := &RunRepair{store: s, tip: s.tip.Load(), firstIndex: height / 2, nextIndex: height / 2}
	if r.firstIndex != r.tip.checkpoint.firstIndex() {
		r.parent, err = s.getRecord(r.tip, r.firstIndex-1)
	}
	if err != nil {
		return nil, fmt.Errorf("repair from height %d: %w", height, err)
	}
	r.lastRound = r.tip.header.Round
	if successor, err := r.readStoredRecord(r.firstIndex + s.CountDamagedRounds(height)); err == nil {
		r.lastRound = successor.round.Header.PreviousRound
	}
	return r, nil
}

// SkipToHeight discards the staged rounds, and continues at a later height of the run. The hash link
// to the intact successor authenticates the rounds from there on, so the earlier ones need not exist anywhere.
func (r *RunRepair) SkipToHeight(height uint64) error {
	if height <= r.GetNextHeight() || height/2 > r.store.damage.findLastIndex(r.nextIndex) {
		return fmt.Errorf("height %d is not in the damaged run after height %d", height, r.GetNextHeight())
	}
	r.Close()
	*r = RunRepair{store: r.store, tip: r.tip, firstIndex: height / 2, nextIndex: height / 2, lastRound: r.lastRound}
	return nil
}

// GetLastRound returns the number of the last round of the run.
func (r *RunRepair) GetLastRound() uint64 { return r.lastRound }

func (r *RunRepair) isParentDamaged() bool {
	return r.parent == nil && r.nextIndex > r.tip.checkpoint.firstIndex()
}

// GetNextHeight returns the height at which the argument of AddRounds must start.
func (r *RunRepair) GetNextHeight() uint64 { return 2 * r.nextIndex }

// GetNextRound returns the lowest number that the round at GetNextHeight can have.
func (r *RunRepair) GetNextRound() uint64 {
	if r.parent == nil {
		return r.store.FirstRound()
	}
	return r.parent.round.Header.Round + 1
}

// AddRounds verifies consecutive rounds, and reports whether they have completed the run, which is then durable.
// committees supplies lost documents that the rounds name. After an error, another source's rounds may be added.
func (r *RunRepair) AddRounds(rounds []*chain.Round, committees ...*chain.Committee) (isComplete bool, err error) {
	if len(rounds) == 0 || rounds[0].Header.Height != r.GetNextHeight() || r.GetNextHeight() > r.tip.header.Height {
		return false, fmt.Errorf("the replacement does not start at the stored height %d", r.GetNextHeight())
	}
	rounds = rounds[:min(uint64(len(rounds)), r.tip.record.index()+1-r.nextIndex)]
	if r.contradictsParent(rounds) {
		return r.replaceWithoutParent(rounds, committees)
	}
	if err := r.verifyRounds(rounds, committees); err != nil {
		return false, fmt.Errorf("repair from height %d: %w", r.GetNextHeight(), err)
	}
	linkedCount, err := r.countLinkedRounds(rounds)
	if err != nil {
		return false, err
	}
	if linkedCount > 0 {
		rounds = rounds[:linkedCount]
	}
	parent := r.parent
	if r.isParentDamaged() {
		parent = newParentStub(rounds[0])
		// Anyone can certify rounds under a committee of their own.
		if _, err := r.store.Committee(rounds[0].Header.CommitteeHash); err != nil && linkedCount == 0 {
			return false, fmt.Errorf("repair from height %d: %w", r.GetNextHeight(), err)
		}
	}

	if err := r.storeNamedCommittees(rounds, committees); err != nil {
		return false, err
	}
	records, err := r.store.newRecords(parent, rounds)
	if err != nil {
		return false, err
	}
	if linkedCount == 0 {
		return false, r.stageRecords(records)
	}
	err = r.commitRecords(records)
	return err == nil, err
}

// contradictsParent reports whether the unverified rounds link to an intact round, but not to the stored parent of the run.
func (r *RunRepair) contradictsParent(rounds []*chain.Round) bool {
	if r.parent == nil || r.staged != nil || rounds[0].Header.PreviousHash == r.parent.round.Header.Hash() {
		return false
	}
	linkedCount, err := r.countLinkedRounds(rounds)
	return err == nil && linkedCount > 0
}

// replaceWithoutParent completes a run whose damage has hidden the contradiction of its parent from the scrub.
func (r *RunRepair) replaceWithoutParent(rounds []*chain.Round, committees []*chain.Committee) (isComplete bool, err error) {
	detached := *r
	detached.parent = nil
	defer detached.Close()
	if isComplete, err = detached.AddRounds(rounds, committees...); isComplete {
		r.store.reportContradiction(r.parent.round, rounds[0])
	}
	return isComplete, err
}

// Close removes the staged rounds. The next start of the store removes what is left after an error.
func (r *RunRepair) Close() {
	if r.staged != nil {
		_ = os.RemoveAll(r.staged.directory)
	}
}

func (r *RunRepair) verifyRounds(rounds []*chain.Round, committees []*chain.Committee) error {
	getCommittee := func(hash chain.Hash) (*chain.Committee, error) {
		if index := slices.IndexFunc(committees, func(c *chain.Committee) bool { return c.Hash() == hash }); index >= 0 {
			return committees[index], nil
		}
		return r.store.Committee(hash)
	}
	if r.parent != nil {
		return chain.VerifyChain(chain.StandardVerifier{}, &r.parent.round.Header, rounds, getCommittee)
	}
	if r.tip.checkpoint.index == 0 && !r.isParentDamaged() {
		return chain.VerifyChain(chain.StandardVerifier{}, r.store.options.Genesis.Header(), rounds, getCommittee)
	}

	first := &rounds[0].Header
	if first.Hash() != r.tip.checkpoint.hash && !r.isParentDamaged() {
		return newReplacementConflict(first)
	}
	committee, err := getCommittee(first.CommitteeHash)
	if err != nil {
		return err
	}
	return errors.Join(rounds[0].Verify(r.tip.header.NetworkID, committee),
		chain.VerifyChain(chain.StandardVerifier{}, first, rounds[1:], getCommittee))
}

func newReplacementConflict(header *chain.Header) error {
	return fmt.Errorf("replacement of round %d with hash %s %w", header.Round, header.Hash(), ErrConflict)
}

// countLinkedRounds returns the length of the longest prefix of rounds that an intact round authenticates by hash.
func (r *RunRepair) countLinkedRounds(rounds []*chain.Round) (linkedCount int, err error) {
	for position := range len(rounds) + 1 {
		stored, err := r.readStoredRecord(r.nextIndex + uint64(position))
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotPublished) {
			continue
		}
		if err != nil {
			return 0, err
		}

		linkedCount = min(position+1, len(rounds))
		header, expectedHash := &rounds[linkedCount-1].Header, stored.round.Header.Hash()
		if position == len(rounds) {
			expectedHash = stored.round.Header.PreviousHash
		}
		if header.Hash() != expectedHash {
			return 0, newReplacementConflict(header)
		}
	}
	return linkedCount, nil
}

// readStoredRecord reports no damage, which would fill the damage set with the rounds of one run.
func (r *RunRepair) readStoredRecord(index uint64) (*record, error) {
	if index >= r.tip.record.index() {
		return r.store.getRecord(r.tip, index)
	}
	return r.store.segments.readRecord(index)
}

func (r *RunRepair) storeNamedCommittees(rounds []*chain.Round, committees []*chain.Committee) error {
	for _, committee := range committees {
		isNamed := func(round *chain.Round) bool {
			return slices.Contains(ListCommitteeHashes(&round.Header), committee.Hash())
		}
		if !slices.ContainsFunc(rounds, isNamed) {
			continue
		}
		if err := r.store.PutCommittee(committee); err != nil {
			return err
		}
	}
	return nil
}

func (r *RunRepair) stageRecords(records []*record) error {
	freeBytes, err := r.store.options.getFreeBytes(r.store.directory)
	if err != nil {
		return err
	}
	// If the round file is missing, the commit needs the space of the staged records again.
	addedBytes := uint64(len(records) * len(records[0].encode()))
	if requiredBytes := reservedBytes + r.stagedBytes + 2*addedBytes; freeBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are free, expected %d", ErrStagingFull, freeBytes, requiredBytes)
	}
	if r.staged == nil {
		directory, err := r.store.files.createTemporaryDirectory()
		if err != nil {
			return err
		}
		if r.staged, err = openSegments(directory); err != nil {
			return err
		}
	}
	if err := r.staged.writeRecords(records); err != nil {
		return err
	}
	r.stagedBytes += addedBytes
	r.parent = records[len(records)-1]
	r.nextIndex = r.parent.index() + 1
	return nil
}

// commitRecords stores the staged records, and then linked, which follow them.
func (r *RunRepair) commitRecords(linked []*record) error {
	r.store.repairMutex.Lock()
	defer r.store.repairMutex.Unlock()
	defer r.store.relinkRounds()
	var batch []*record
	for index := r.firstIndex; index < r.nextIndex; index++ {
		staged, err := r.staged.readRecord(index)
		if err != nil {
			return err
		}
		batch = append(batch, staged)
		if len(batch) < commitBatchSize {
			continue
		}
		if err := r.store.replaceDamagedRecords(batch); err != nil {
			return err
		}
		batch = nil
	}
	return r.store.replaceDamagedRecords(append(batch, linked...))
}

// relinkRounds lowers lastUnlinkedIndex while the round there is the parent of the next. It requires repairMutex.
func (s *Store) relinkRounds() {
	for index := s.segments.lastUnlinkedIndex.Load(); 2*index >= s.FirstHeight(); index-- {
		child, childErr := s.getRecord(s.tip.Load(), index+1)
		stored, err := s.segments.readUnlinkedRecord(index)
		if childErr != nil || err != nil || stored.round.Header.Hash() != child.round.Header.PreviousHash {
			return
		}
		s.segments.lastUnlinkedIndex.Store(index - 1)
	}
}

// replaceDamagedRecords leaves readable records alone, so that a torn write harms no intact one.
func (s *Store) replaceDamagedRecords(records []*record) error {
	for start := 0; start < len(records); {
		end := start
		for end < len(records) && s.isRecordDamaged(records[end].index()) {
			end++
		}
		if end > start {
			if err := s.segments.writeRecords(records[start:end]); err != nil {
				return err
			}
			s.options.Logger.Info("repaired damaged history", "height", 2*records[start].index(), "round_count", end-start)
		}
		start = end + 1
	}

	for _, replacement := range records {
		s.damage.remove(replacement.index())
	}
	// Reading the successor reports it if another run begins there.
	_, _ = s.getRecord(s.tip.Load(), records[len(records)-1].index()+1)
	return nil
}
