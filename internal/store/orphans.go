package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

// baseSuffix marks a dropped round that has only the certificate of a restart. It is no orphan, but the audit of its child needs it.
const baseSuffix = ".base"

// orphanID identifies a round outside the chain.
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

// saveOrphan is PutOrphan with the stored transcript. Only ReadOrphan finds an uncertified round.
func (s *Store) saveOrphan(round *chain.Round) error {
	id := orphanID{round.Header.Round, round.Header.Hash()}
	if !round.IsCertified() {
		return s.files.writeSyncedFile(s.getOrphanPath(id)+baseSuffix, round.Encode())
	}
	if err := s.linkTranscript(id); err != nil {
		return fmt.Errorf("keep the transcript of round %d: %w", round.Header.Round, err)
	}
	return s.PutOrphan(round, nil)
}

// GetLastOrphanRound returns the highest round number among the orphans, or 0. It does no I/O.
func (s *Store) GetLastOrphanRound() uint64 { return s.lastOrphanRound.Load() }

// ListOrphans returns up to limit orphans above afterRound, by increasing round. It logs and omits the damaged ones.
func (s *Store) ListOrphans(afterRound uint64, limit int) (headers []chain.CertifiedHeader, _ error) {
	ids, err := s.listOrphanIDs("")
	for _, id := range ids {
		if id.round <= afterRound || len(headers) >= limit {
			continue
		}
		// A crash during Truncate leaves copies of rounds that are still in the chain.
		if stored, err := s.Round(id.round); err == nil && stored.Header.Hash() == id.hash {
			continue
		}
		round, err := readFile(s, s.getOrphanPath(id), chain.DecodeRound)
		switch {
		case err == nil:
			headers = append(headers, chain.NewCertifiedHeader(round))
		case !errors.Is(err, ErrDamaged):
			return nil, fmt.Errorf("orphan %s: %w", id.hash, err)
		case s.damagedOrphans.add(id.round):
			s.options.Logger.Warn("the list of orphans omits a damaged file", "file", s.getOrphanPath(id), "error", err)
		}
	}
	return headers, err
}

// ReadOrphan returns an orphan and its transcript, which is nil if the store never held it, or ErrNotFound or ErrDamaged.
// It also returns a dropped base without its own certificate, which has no transcript.
func (s *Store) ReadOrphan(hash chain.Hash) (*chain.Round, *chain.Transcript, error) {
	var transcript *chain.Transcript
	round, err := s.readDroppedRound(hash, "")
	if err == nil {
		transcript, err = s.readOrphanTranscript(&round.Header)
	} else if errors.Is(err, ErrNotFound) {
		round, err = s.readDroppedRound(hash, baseSuffix)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("orphan %s: %w", hash, err)
	}
	return round, transcript, nil
}

func (s *Store) readDroppedRound(hash chain.Hash, suffix string) (*chain.Round, error) {
	ids, err := s.listOrphanIDs(suffix)
	position := slices.IndexFunc(ids, func(id orphanID) bool { return id.hash == hash })
	if position < 0 {
		return nil, cmp.Or(err, ErrNotFound)
	}
	return readFile(s, s.getOrphanPath(ids[position])+suffix, chain.DecodeRound)
}

// listOrphanIDs returns, by increasing round, the IDs whose files have suffix. That of an orphan is empty.
func (s *Store) listOrphanIDs(suffix string) (ids []orphanID, _ error) {
	entries, err := s.options.readDirectory(filepath.Join(s.directory, orphansDirectoryName))
	for _, entry := range entries {
		var id orphanID
		var hashText []byte
		name, hasSuffix := strings.CutSuffix(entry.Name(), suffix)
		if _, err := fmt.Sscanf(name, "%d-%s", &id.round, &hashText); err == nil && hasSuffix && id.hash.UnmarshalText(hashText) == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (s *Store) loadOrphans() error {
	ids, err := s.listOrphanIDs("")
	if len(ids) > 0 {
		raiseValue(&s.lastOrphanRound, ids[len(ids)-1].round)
	}
	return s.deferUnreadableDirectory(err)
}

// raiseValue sets target to value unless it is higher.
func raiseValue(target *atomic.Uint64, value uint64) {
	for old := target.Load(); old < value && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}
