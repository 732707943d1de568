package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// getTranscriptRetention returns the lower of both retentions, because no read reaches a transcript without its round.
func (o Options) getTranscriptRetention() time.Duration {
	if o.TranscriptRetention == 0 || o.RoundRetention == 0 {
		return max(o.TranscriptRetention, o.RoundRetention)
	}
	return min(o.TranscriptRetention, o.RoundRetention)
}

// findFirstRetainedRound returns the lowest round number that is at most retention older than the newest, or 0 for a retention of 0.
func (s *Store) findFirstRetainedRound(retention time.Duration) uint64 {
	if retention == 0 {
		return 0
	}
	latest := s.LatestHeader().Round
	return latest - min(latest, uint64(retention/s.options.Genesis.Period()))
}

// pruneRounds makes the whole spans before Options.RoundRetention a leading gap. Their leaves, handovers, restarts and committees stay.
func (s *Store) pruneRounds() error {
	if s.options.RoundRetention == 0 {
		return nil
	}
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	first, err := s.findFirstKeptRound()
	if first == nil {
		return ignoreAbsence(err)
	}
	pruned := newGap(1, &first.Header)
	if pruned.Last > s.tip.Load().getLeadingGap().Last {
		// No round can restore a leaf afterwards.
		err = cmp.Or(s.saveHandoversBefore(&first.Header), s.saveRestartsUpTo(&first.Header), s.syncTreeAndManifest())
		if err == nil {
			err = s.setLeadingGap(pruned)
		}
	}
	if err == nil {
		err = cmp.Or(s.segments.removeFilesUpTo(pruned.Last), s.proofs.discardUpTo(pruned.Last))
	}
	if err != nil {
		return fmt.Errorf("prune the rounds before round %d: %w", first.Header.Round, err)
	}
	return nil
}

// findFirstKeptRound returns the round, without results, at which the oldest file with a retained round starts, or nil if none
// precedes it. The newest certified round is always retained.
func (s *Store) findFirstKeptRound() (*chain.Round, error) {
	current, number := s.tip.Load(), s.findFirstRetainedRound(s.options.RoundRetention)
	if current.certified == nil {
		return nil, nil
	}
	number = min(number, current.certified.Header.Round)
	retained, err := s.findFirstRound(current, func(header *chain.Header) bool { return header.Round >= number })
	if err != nil {
		return nil, err
	}
	firstIndex := retained.Header.Height / 2
	position := current.findGap(firstIndex - 1)
	if position >= 0 && current.gaps[position].LastRound >= number {
		firstIndex = current.gaps[position].First
	}
	for previous := uint64(0); previous != firstIndex && firstIndex > 1; {
		previous = firstIndex
		if firstIndex, err = s.findFileStart(current, firstIndex); err != nil {
			return nil, err
		}
	}
	if firstIndex <= 1 {
		return nil, nil
	}
	first, err := s.getRecordPart(current, firstIndex, headerPart)
	if err != nil {
		return nil, err
	}
	return first.round, nil
}

// findFileStart returns index if the chain can be cut before it, and otherwise a lower index at which to try again.
func (s *Store) findFileStart(current *tip, index uint64) (uint64, error) {
	if position := current.findGap(index); position >= 0 {
		return max(current.gaps[position].First-1, 1), nil
	}
	index = s.segments.getArchiveSpan(index).First
	for _, source := range *s.segments.sorted.Load() {
		covered, err := s.segments.getSpan(source)
		if err != nil || covered.contains(index) {
			return min(index, covered.First), err
		}
	}
	return index, nil
}

// saveHandoversBefore copies the handovers that lead to the committee of header out of the stored rounds.
// It skips those that are lost, which FindCommitteeWithoutHandover then reports.
func (s *Store) saveHandoversBefore(header *chain.Header) error {
	for hash := header.CommitteeHash; hash != s.options.Genesis.Committee.Hash(); {
		previousHash, err := s.getPreviousCommitteeHash(hash)
		if err != nil {
			return ignoreIrrecoverable(err)
		}
		if s.getGapHandover(hash) == nil {
			var handovers []chain.CertifiedHeader
			if handovers, err = s.ListHandovers(previousHash, 1); len(handovers) > 0 {
				err = s.writeHandover(&handovers[0])
			}
		}
		if err := ignoreIrrecoverable(err); err != nil {
			return err
		}
		hash = previousHash
	}
	return nil
}

// ignoreIrrecoverable returns nil if err says that data is missing or damaged, and err if a later attempt may succeed.
func ignoreIrrecoverable(err error) error {
	if isIrrecoverable(err) || errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}

// setLeadingGap durably replaces the gaps that pruned covers. It requires repairMutex, which every writer of the gaps
// of a store with rounds holds.
func (s *Store) setLeadingGap(pruned gap) error {
	replaceGaps := func(gaps []gap) []gap {
		later := slices.DeleteFunc(slices.Clone(gaps), func(skipped gap) bool { return skipped.First <= pruned.Last })
		return append([]gap{pruned}, later...)
	}
	if err := s.updateManifest(func(m *manifest) { m.Gaps = replaceGaps(m.Gaps) }); err != nil {
		return err
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	next := *s.tip.Load()
	next.gaps = replaceGaps(next.gaps)
	s.publishTip(next)
	s.damage.removeRange(pruned.indexRange)
	return nil
}
