package store

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// LatestCertified returns the newest round that has its own certificate from memory, or nil if there is none.
func (s *Store) LatestCertified() *chain.Round { return s.tip.Load().certified }

// GetRevision returns a number that grows with each Truncate, JumpWithoutProof and effective PutCertificate.
// Data that was read after the call is valid until the number changes.
func (s *Store) GetRevision() uint64 { return s.revision.Load() }

// findNewestCertified follows the hash links from the newest round of current. It returns nil at a round that it cannot read.
func (s *Store) findNewestCertified(current *tip) *chain.Round {
	for child := current.record; child != nil; {
		if child.round.IsCertified() {
			return child.round
		}
		parent, err := s.readUncheckedRecord(current, child.index()-1, wholeRecord)
		if err != nil || parent.round.Header.Hash() != child.round.Header.PreviousHash {
			break
		}
		child = parent
	}
	return nil
}

// requireCertified returns round, or *UnknownError if it has only the certificate of a restart.
func (s *Store) requireCertified(round *chain.Round) (*chain.Round, error) {
	if round.IsCertified() {
		return round, nil
	}
	unknown := &UnknownError{Round: round.Header.Round}
	if next, err := s.RoundAtHeight(round.Header.Height + 2); err == nil {
		unknown.NextRound = next.Header.Round
	}
	return nil, unknown
}

// RoundAtTime is RoundAtOrBeforeTime, but returns *UnknownError if an unknown round may have been the newest one at timeMs.
func (s *Store) RoundAtTime(timeMs int64) (*chain.Round, error) {
	round, err := s.RoundAtOrBeforeTime(timeMs)
	if err != nil {
		return nil, err
	}
	// As in an average, a round counts for one period if the next one may be lost.
	if header := &round.Header; timeMs >= header.TimestampMs+s.options.Genesis.PeriodMs && s.LatestHeader().Round > header.Round {
		next, err := s.HeaderAtHeight(header.Height + 2)
		switch {
		case err != nil:
			return nil, err
		case next.Header.IsUnknown(header.Round + 1):
			return nil, &UnknownError{header.Round + 1, next.Header.Round}
		case !next.IsCertified() && next.Header.Round > header.Round+1:
			return nil, &UnknownError{Round: header.Round + 1} // An uncertified header proves no gap.
		}
	}
	return s.requireCertified(round)
}

// isBetterCertificate reports whether candidate replaces stored, which only the certificate of an earlier restart allows.
func isBetterCertificate(candidate, stored *chain.Certificate) bool {
	return stored.Kind == chain.Restart && (candidate.Kind != chain.Restart || candidate.Incarnation > stored.Incarnation)
}

// applyCertificate returns stored with the certificate that PutCertificate has added, if any.
func (s *Store) applyCertificate(stored *record) *record {
	if stored.round.IsCertified() {
		return stored
	}
	added, isFound := s.getManifest().Certificates[stored.round.Header.Hash()]
	if !isFound || !isBetterCertificate(&added, &stored.round.Certificate) {
		return stored
	}
	round := *stored.round
	round.Certificate = added
	return &record{&round, stored.lastPriced}
}

// PutCertificate verifies an untrusted certificate of the stored base of a restart, and durably replaces the stored one.
// It does nothing unless the base is uncertified, and certificate is its own or that of a later restart.
func (s *Store) PutCertificate(header *chain.Header, certificate *chain.Certificate) error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	stored, err := s.RoundAtHeight(header.Height)
	switch {
	case err != nil:
		return err
	case stored.Header.Hash() != header.Hash():
		return fmt.Errorf("round %d with hash %s %w", header.Round, header.Hash(), ErrConflict)
	case !isBetterCertificate(certificate, &stored.Certificate):
		return nil
	}
	if err := s.saveCertificate(header, certificate); err != nil {
		return err
	}
	s.publishRevision(*s.tip.Load())
	return nil
}

// saveCertificate verifies certificate, and adds it to the manifest unless that has a better one.
func (s *Store) saveCertificate(header *chain.Header, certificate *chain.Certificate) error {
	committee, err := s.Committee(header.CommitteeHash)
	if err == nil {
		err = header.VerifyLink(s.segments.networkID, committee, certificate)
	}
	if err == nil {
		err = s.updateManifest(func(m *manifest) {
			if known, isKnown := m.Certificates[header.Hash()]; !isKnown || isBetterCertificate(certificate, &known) {
				m.Certificates = maps.Collect(maps.All(m.Certificates))
				m.Certificates[header.Hash()] = *certificate
			}
			if certificate.Kind != chain.Restart {
				m.removeUncertifiedHeight(header.Height)
			}
		})
	}
	if err != nil {
		return fmt.Errorf("store the certificate of round %d: %w", header.Round, err)
	}
	return nil
}

// publishRevision is publishTip for a change of rounds that were visible. It requires appendMutex.
func (s *Store) publishRevision(next tip) {
	if next.record != nil {
		next.record = s.applyCertificate(next.record)
	}
	next.certified, next.replaced = s.findNewestCertified(&next), make(chan struct{})
	// The first increment reaches every reader of next, and the second invalidates what was read in between.
	s.revision.Add(1)
	previous := s.tip.Swap(&next)
	s.revision.Add(1)
	close(previous.replaced)
}

// Truncate durably removes the rounds above height, and keeps the certified ones as orphans, with their transcripts.
// The caller has verified the restart. height is 0 or that of a readable round. A crash leaves a prefix of the former chain
// that reaches height, and loses no certified round, not even one that an I/O error hides.
// After a failed write, the caller must close the store.
func (s *Store) Truncate(height uint64) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if current := s.tip.Load(); height < current.header.Height {
		if err := s.truncateChain(current, height/2); err != nil {
			return fmt.Errorf("truncate the chain to height %d: %w", height, err)
		}
		s.options.Logger.Warn("a restart has truncated the chain", "height", height, "former_height", current.header.Height)
	}
	return nil
}

func (s *Store) truncateChain(current *tip, baseIndex uint64) (err error) {
	next := tip{header: s.options.Genesis.Header()}
	if baseIndex > 0 {
		if next.record, err = s.getRecord(current, baseIndex); err != nil {
			return err
		}
		next.header = &next.record.round.Header
	}
	next.gaps = slices.DeleteFunc(slices.Clone(current.gaps), func(skipped gap) bool { return skipped.First > baseIndex })
	err = s.keepDroppedRounds(baseIndex)
	if err == nil {
		err = cmp.Or(s.removeHandoversAfter(next.header.Height), s.removeRestartsAfter(next.header.Height))
	}
	if err != nil {
		return err
	}

	s.publishRevision(next)
	s.damage.removeRange(indexRange{baseIndex + 1, math.MaxInt64})
	s.missingLeaves.removeRange(indexRange{max(baseIndex, 1), math.MaxInt64})
	if err := s.segments.truncate(baseIndex); err != nil {
		return err
	}
	_, err = s.tree.Truncate(next.header.HistorySize())
	return cmp.Or(err, s.proofs.truncate(baseIndex), s.updateManifest(func(m *manifest) {
		m.Gaps, m.SyncedLeafCount = next.gaps, min(m.SyncedLeafCount, next.header.HistorySize())
	}))
}

// isDroppedBy reports whether later shows a restart after round. If the two contradict each other, that restart has dropped round.
func isDroppedBy(round, later *chain.Round) bool {
	restarted := later.Header
	restarted.Incarnation = max(restarted.Incarnation, later.Certificate.Incarnation)
	return restarted.Supersedes(&round.Header) && !round.Header.Retires(&restarted)
}

// isSeparatedByRestart reports whether two rounds that contradict each other prove no fork.
// No restart explains two handovers of one committee, or drops its own committee's handover.
func isSeparatedByRestart(a, b *chain.Round) bool {
	areRivalHandovers := a.Header.IsHandover() && b.Header.IsHandover() && a.Header.CommitteeHash == b.Header.CommitteeHash
	return !areRivalHandovers && !dropsHandover(a, b) && !dropsHandover(b, a) &&
		(!a.IsCertified() || !b.IsCertified() || isDroppedBy(a, b) || isDroppedBy(b, a))
}

// dropsHandover reports whether a committee has restarted from base after it has handed over in another round.
func dropsHandover(base, handover *chain.Round) bool {
	return !base.IsCertified() && handover.Header.IsHandover() && base.Header.CommitteeHash == handover.Header.CommitteeHash &&
		base.Certificate.Incarnation > max(handover.Header.Incarnation, handover.Certificate.Incarnation) &&
		base.Header.Hash() != handover.Header.Hash()
}
