package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

// orphanID identifies a certified round outside the chain.
type orphanID struct {
	round uint64
	hash  chain.Hash
}

func (s *Store) getOrphanPath(id orphanID) string {
	return filepath.Join(s.directory, orphansDirectoryName, fmt.Sprintf("%012d-%s", id.round, id.hash))
}

// PutOrphan durably stores a verified, certified round that is outside the chain. transcript may be nil.
func (s *Store) PutOrphan(round *chain.Round, transcript *chain.Transcript) (err error) {
	path := s.getOrphanPath(orphanID{round.Header.Round, round.Header.Hash()})
	if !round.IsCertified() {
		err = chain.ErrUncertified
	} else if transcript != nil {
		err = s.files.writeSyncedFile(path+transcriptSuffix, transcript.Encode())
	}
	if err == nil {
		err = s.files.writeSyncedFile(path, round.Encode())
	}
	if err != nil {
		return fmt.Errorf("store round %d as an orphan: %w", round.Header.Round, err)
	}
	raiseValue(&s.lastOrphanRound, round.Header.Round)
	return nil
}

// saveOrphan is PutOrphan with the stored transcript. It ignores an uncertified round.
func (s *Store) saveOrphan(round *chain.Round) error {
	if !round.IsCertified() {
		return nil
	}
	if err := s.linkTranscript(orphanID{round.Header.Round, round.Header.Hash()}); err != nil {
		return fmt.Errorf("keep the transcript of round %d: %w", round.Header.Round, err)
	}
	return s.PutOrphan(round, nil)
}

// GetLastOrphanRound returns the highest round number among the orphans, or 0. It does no I/O.
func (s *Store) GetLastOrphanRound() uint64 { return s.lastOrphanRound.Load() }

// ListOrphans returns up to limit orphans above afterRound, by increasing round.
func (s *Store) ListOrphans(afterRound uint64, limit int) (headers []chain.CertifiedHeader, _ error) {
	ids, err := s.listOrphanIDs()
	for _, id := range ids {
		if id.round <= afterRound || len(headers) >= limit {
			continue
		}
		// A crash during Truncate leaves copies of rounds that are still in the chain.
		if stored, err := s.Round(id.round); err == nil && stored.Header.Hash() == id.hash {
			continue
		}
		round, err := readFile(s, s.getOrphanPath(id), chain.DecodeRound)
		if err != nil {
			return nil, fmt.Errorf("orphan %s: %w", id.hash, err)
		}
		headers = append(headers, chain.NewCertifiedHeader(round))
	}
	return headers, err
}

// ReadOrphan returns an orphan and its transcript, which is nil if the store never held it, or ErrNotFound or ErrDamaged.
func (s *Store) ReadOrphan(hash chain.Hash) (*chain.Round, *chain.Transcript, error) {
	ids, err := s.listOrphanIDs()
	if err != nil {
		return nil, nil, err
	}
	position := slices.IndexFunc(ids, func(id orphanID) bool { return id.hash == hash })
	if position < 0 {
		return nil, nil, fmt.Errorf("orphan %s: %w", hash, ErrNotFound)
	}
	var transcript *chain.Transcript
	round, err := readFile(s, s.getOrphanPath(ids[position]), chain.DecodeRound)
	if err == nil {
		transcript, err = s.readOrphanTranscript(&round.Header)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("orphan %s: %w", hash, err)
	}
	return round, transcript, nil
}

// listOrphanIDs returns the orphans by increasing round.
func (s *Store) listOrphanIDs() (ids []orphanID, _ error) {
	entries, err := os.ReadDir(filepath.Join(s.directory, orphansDirectoryName))
	for _, entry := range entries {
		var id orphanID
		var hashText []byte
		if _, err := fmt.Sscanf(entry.Name(), "%d-%s", &id.round, &hashText); err == nil && id.hash.UnmarshalText(hashText) == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (s *Store) loadOrphans() error {
	ids, err := s.listOrphanIDs()
	if len(ids) > 0 {
		s.lastOrphanRound.Store(ids[len(ids)-1].round)
	}
	return err
}

// raiseValue sets target to value unless it is higher.
func raiseValue(target *atomic.Uint64, value uint64) {
	for old := target.Load(); old < value && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}
