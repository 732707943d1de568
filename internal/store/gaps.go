package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// gap is a run of rounds that the store has skipped. A stored round follows it.
type gap struct {
	indexRange
	// LastRound is the number of the last round of the run, and NextRound that of the stored round after it.
	LastRound uint64 `json:"last_round"`
	NextRound uint64 `json:"next_round"`
}

func newGap(firstIndex uint64, next *chain.Header) gap {
	return gap{indexRange{firstIndex, next.Height/2 - 1}, next.PreviousRound, next.Round}
}

// getError returns the error for a read that needs a round of g.
func (g gap) getError() error {
	if g.First == 1 {
		return ErrBeforeCheckpoint
	}
	return ErrMissing
}

// Gap is a run of rounds that Backfill accepts. It includes both heights.
type Gap struct {
	FirstHeight, LastHeight uint64
	// LastRound is the number of the round at LastHeight.
	LastRound uint64
	// IsDamaged is true for rounds that the store has held.
	IsDamaged bool
}

// ListGaps returns, in increasing order, the rounds before the store's checkpoint, those that JumpTo has skipped,
// and the damaged ones that reads or the scrub have found. It does no I/O if nothing is damaged.
func (s *Store) ListGaps() (gaps []Gap) {
	current := s.tip.Load()
	for _, skipped := range current.gaps {
		gaps = append(gaps, Gap{2 * skipped.First, 2 * skipped.Last, skipped.LastRound, false})
	}
	for _, run := range s.listDamagedRuns() {
		// Without a readable successor, LastRound is an upper bound.
		lastRound := current.header.Round
		if position := current.findGap(run.Last + 1); position >= 0 {
			lastRound = current.gaps[position].LastRound - (current.gaps[position].Last - run.Last)
		} else if next, err := s.readUncheckedRecord(current, run.Last+1, headerPart); err == nil {
			lastRound = next.round.Header.PreviousRound
		}
		gaps = append(gaps, Gap{2 * run.First, 2 * run.Last, lastRound, true})
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.FirstHeight, b.FirstHeight) })
	return gaps
}

// FindGapStart returns the first height of a run of rounds that contains height, if those are missing or no hash links them.
// Otherwise it returns height. It does no I/O.
func (s *Store) FindGapStart(height uint64) uint64 {
	first := height / 2
	for _, run := range s.listAbsentRuns() {
		if run.contains(height / 2) {
			first = min(first, run.First)
		}
	}
	return 2 * first
}

// IsInGap reports whether the round of height is missing, or no hash links it. It does no I/O.
func (s *Store) IsInGap(height uint64) bool {
	return slices.ContainsFunc(s.listAbsentRuns(), func(run indexRange) bool { return run.contains(height / 2) })
}

func (s *Store) listAbsentRuns() []indexRange {
	runs := slices.Clip(s.missingLeaves.list())
	for _, skipped := range s.tip.Load().gaps {
		runs = append(runs, skipped.indexRange)
	}
	return runs
}

// FirstHeight returns the height of the oldest stored round: 2, unless the rounds before a checkpoint are missing.
func (s *Store) FirstHeight() uint64 { return 2 * (s.tip.Load().getLeadingGap().Last + 1) }

// FirstRound returns 1, or the number of the oldest stored round if the rounds before a checkpoint are missing.
func (s *Store) FirstRound() uint64 { return max(s.tip.Load().getLeadingGap().NextRound, 1) }

// getLeadingGap returns the zero value for a store that starts at genesis.
func (t *tip) getLeadingGap() gap {
	if len(t.gaps) > 0 && t.gaps[0].First == 1 {
		return t.gaps[0]
	}
	return gap{}
}

// findGap returns the position of the gap that contains index, or -1.
func (t *tip) findGap(index uint64) int {
	return slices.IndexFunc(t.gaps, func(skipped gap) bool { return skipped.contains(index) })
}

// getStoredRange returns the indexes between the gaps at position-1 and position. Before a leading gap, it is empty.
func (t *tip) getStoredRange(position int) indexRange {
	stored := indexRange{1, t.index()}
	if position > 0 {
		stored.First = t.gaps[position-1].Last + 1
	}
	if position < len(t.gaps) {
		stored.Last = t.gaps[position].First - 1
	}
	return stored
}

// StartAt makes a trusted round the first one of an empty store. Earlier rounds are ErrBeforeCheckpoint.
// The caller has stored its ListCommitteeHashes.
func (s *Store) StartAt(round *chain.Round) error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	header, current := &round.Header, s.tip.Load()
	if current.record != nil || header.NetworkID != current.header.NetworkID || header.Height == 0 || header.Height%2 != 0 {
		return fmt.Errorf("checkpoint at height %d of network %s %w, which has height %d of network %s",
			header.Height, header.NetworkID, ErrConflict, current.header.Height, current.header.NetworkID)
	}
	return s.appendAfterGap(current, round, nil)
}

// JumpTo makes a later round the newest one of a store that is not empty. The rounds in between are ErrMissing.
// The caller has verified the round with its own certificate, and stored its ListCommitteeHashes. proof is untrusted,
// and must show the store's newest header in the history of round. For another branch, the error wraps chain.ErrNotAncestor.
// handovers are the verified ones in between, whose committees are stored. No reader sees round without them.
func (s *Store) JumpTo(round *chain.Round, proof chain.HistoryProof, handovers ...chain.CertifiedHeader) error {
	return s.jump(round, &proof, handovers)
}

// JumpWithoutProof is JumpTo for a round that no known hashes link to the store, which may be empty. The round can be the base of a
// restart. If its incarnation differs from that of the newest stored round, a restart may have dropped any stored round.
// Those are then ErrMissing until PutHistoryWindow or Backfill links them.
func (s *Store) JumpWithoutProof(round *chain.Round, handovers ...chain.CertifiedHeader) error {
	defer s.revision.Add(1)
	return s.jump(round, nil, handovers)
}

func (s *Store) jump(round *chain.Round, proof *chain.HistoryProof, handovers []chain.CertifiedHeader) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	header, current := &round.Header, s.tip.Load()
	if header.Height <= current.header.Height {
		return s.classifyOldHeader(header)
	}
	err := checkJump(current.header, round, proof)
	for index := 0; err == nil && index < len(handovers); index++ {
		err = s.writeHandover(&handovers[index])
	}
	if err != nil {
		return fmt.Errorf("jump from round %d to round %d: %w", current.header.Round, header.Round, err)
	}
	return s.appendAfterGap(current, round, proof)
}

// checkJump checks that round can follow newest. proof may be nil.
func checkJump(newest *chain.Header, round *chain.Round, proof *chain.HistoryProof) error {
	header := &round.Header
	if proof != nil {
		_, err := header.VerifyAncestor(newest, *proof)
		if err == nil && !round.IsCertified() {
			return chain.ErrUncertified
		}
		return err
	}
	if header.NetworkID != newest.NetworkID || header.Height <= newest.Height+2 || header.Incarnation < newest.Incarnation {
		return fmt.Errorf("height %d of incarnation %d %w, which has height %d of incarnation %d",
			header.Height, header.Incarnation, ErrConflict, newest.Height, newest.Incarnation)
	}
	return nil
}

// linkAcrossGap durably stores the hashes that link the rounds up to current to next. proof is verified, or nil.
func (s *Store) linkAcrossGap(current *tip, next *chain.Header, proof *chain.HistoryProof) (err error) {
	switch newest := current.header; {
	case proof != nil:
		err = s.tree.WriteProof(next.HistorySize(), newest.HistorySize(), proof.Leaf, proof.Path)
	// The rounds of one incarnation form one chain.
	case next.Incarnation == newest.Incarnation:
		err = s.tree.WriteLeaves(newest.HistorySize(), []chain.Hash{chain.HashHistoryLeaf(newest.Hash(), false)})
	default:
		s.missingLeaves.addRange(indexRange{1, current.index()})
		_, err = s.tree.Truncate(0)
	}
	// No stored round can restore these hashes after a crash.
	return cmp.Or(err, s.tree.Sync())
}

// appendAfterGap durably stores round as the newest one, and records the rounds between current and round as a gap. It requires
// appendMutex. If the store has a newest round, it also requires repairMutex, and proof is the verified proof of that round, or nil.
func (s *Store) appendAfterGap(current *tip, round *chain.Round, proof *chain.HistoryProof) error {
	next, skipped := *current, newGap(current.index()+1, &round.Header)
	if skipped.isEmpty() {
		return s.extendTip(next, []*chain.Round{round})
	}
	s.SetIncomingRound(round.Header.Round)
	// A failed append can have left hashes beyond the tree.
	_, err := s.tree.Truncate(current.header.HistorySize())
	if err == nil && current.record != nil {
		err = s.linkAcrossGap(current, &round.Header, proof)
	}
	next.record, next.gaps = nil, append(slices.Clip(current.gaps), skipped)
	if proof == nil && round.Header.Incarnation != current.header.Incarnation {
		// That round is hidden now, and round may have no certificate of its own to replace it.
		next.certified = nil
	}
	if err == nil {
		err = s.updateManifest(func(m *manifest) {
			m.Gaps, m.SyncedLeafCount, m.MissingLeaves = next.gaps, current.index(), s.missingLeaves.list()
		})
	}
	if err != nil {
		return fmt.Errorf("store round %d: %w", round.Header.Round, err)
	}
	s.missingLeaves.addRange(indexRange{skipped.First, skipped.Last - 1})
	defer s.damageFound.Notify()
	return s.extendTip(next, []*chain.Round{round})
}

// shrinkGaps removes durable, consecutive records from the gaps. The manifest follows in saveProgress.
func (s *Store) shrinkGaps(records []*record) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	next, filled := *s.tip.Load(), indexRange{records[0].index(), records[len(records)-1].index()}
	next.gaps = nil
	for _, skipped := range s.tip.Load().gaps {
		if skipped.overlaps(filled) {
			next.gaps = append(next.gaps, newGap(skipped.First, &records[0].round.Header))
			skipped.First = filled.Last + 1
		} else if skipped.Last+1 == filled.First {
			// The record may replace one of a dropped branch, which has other round numbers.
			skipped = newGap(skipped.First, &records[0].round.Header)
		}
		next.gaps = append(next.gaps, skipped)
	}
	next.gaps = slices.DeleteFunc(next.gaps, gap.isEmpty)
	if !slices.Equal(next.gaps, s.tip.Load().gaps) || next.certified == nil {
		next.certified = s.findNewestCertified(&next)
		s.publishTip(next)
	}
}

// reconcileGaps returns the parts of the manifest's gaps below newestIndex that no round file covers. A file reaches into
// a gap after a crash during Backfill, or if an operator has copied a backup in.
func (s *Store) reconcileGaps(newestIndex uint64) (gaps []gap) {
	for _, skipped := range s.getManifest().Gaps {
		if skipped.Last >= newestIndex {
			break
		}
		if s.segments.getFirstIndex() > skipped.Last {
			gaps, skipped.First = nil, 1
		}
		for _, covered := range s.segments.listCoveredRanges(skipped.indexRange) {
			if before, isFound := s.findGapBefore(skipped.First, covered.First); isFound {
				gaps = append(gaps, before)
			}
			skipped.First = max(skipped.First, covered.Last+1)
		}
		// A repair may have replaced the round after the gap since the manifest was saved.
		if current, isFound := s.findGapBefore(skipped.First, skipped.Last+1); isFound {
			skipped = current
		}
		if !skipped.isEmpty() {
			gaps = append(gaps, skipped)
		}
	}
	return gaps
}

// findGapBefore returns the gap from firstIndex up to the record at nextIndex. If that record is unreadable,
// there is none, and those rounds count as damaged.
func (s *Store) findGapBefore(firstIndex, nextIndex uint64) (found gap, isFound bool) {
	if firstIndex >= nextIndex {
		return gap{}, false
	}
	next, err := s.segments.readRecordPart(nextIndex, headerPart)
	if err != nil {
		return gap{}, false
	}
	return newGap(firstIndex, &next.round.Header), true
}
