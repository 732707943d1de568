package client

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/jsonfile"
)

const (
	checkpointFormatVersion = 1
	// checkpointSaveInterval keeps a synced write off the path of most rounds.
	checkpointSaveInterval = time.Minute
)

// Checkpoint is a root of trust that is newer than the genesis file. It is immutable.
type Checkpoint struct {
	FormatVersion int `json:"format_version"`
	// Header is the newest verified header.
	Header chain.Header `json:"header"`
	// Terms lists every committee from genesis to Header.NextCommitteeHash.
	Terms []Term `json:"terms"`
}

// Term states that a committee certifies the rounds from FirstRound until the next term begins.
type Term struct {
	FirstRound    uint64     `json:"first_round"`
	CommitteeHash chain.Hash `json:"committee_hash"`
}

// LoadCheckpoint reads a checkpoint file, and checks that it belongs to genesis and is at most maxAge old at now.
func LoadCheckpoint(path string, genesis *chain.Genesis, maxAge time.Duration, now time.Time) (*Checkpoint, error) {
	checkpoint := new(Checkpoint)
	if err := jsonfile.Read(path, checkpoint); err != nil {
		return nil, fmt.Errorf("read checkpoint file: %w", err)
	}
	if err := checkpoint.validate(genesis, maxAge, now); err != nil {
		return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
	}
	return checkpoint, nil
}

func (c *Checkpoint) validate(genesis *chain.Genesis, maxAge time.Duration, now time.Time) error {
	switch age := now.Sub(time.UnixMilli(c.Header.TimestampMs)); {
	case c.FormatVersion != checkpointFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", c.FormatVersion, checkpointFormatVersion)
	case c.Header.NetworkID != genesis.NetworkID():
		return fmt.Errorf("header.network_id is %s, the genesis file has %s", c.Header.NetworkID, genesis.NetworkID())
	case len(c.Terms) == 0 || c.Terms[0] != Term{1, genesis.Committee.Hash()}:
		return errors.New("terms does not start with the genesis committee in round 1")
	case c.findTerm(c.Header.Round+1) != c.Terms[len(c.Terms)-1] || c.Terms[len(c.Terms)-1].CommitteeHash != c.Header.NextCommitteeHash:
		return fmt.Errorf("terms does not end with header.next_committee_hash %s", c.Header.NextCommitteeHash)
	case age > maxAge:
		return fmt.Errorf("%w: round %d is %s old and the limit is %s; replace it with a recent one from a trusted source",
			ErrCheckpointExpired, c.Header.Round, age.Round(time.Second), maxAge)
	}
	for index, term := range c.Terms[1:] {
		if term.FirstRound <= c.Terms[index].FirstRound {
			return fmt.Errorf("terms[%d].first_round %d is out of order", index+1, term.FirstRound)
		}
	}
	return nil
}

// findTerm returns the newest known term that began by round.
func (c *Checkpoint) findTerm(round uint64) Term {
	return c.Terms[sort.Search(len(c.Terms)-1, func(index int) bool { return c.Terms[index+1].FirstRound > round })]
}

func (c *Checkpoint) hasCommittee(hash chain.Hash) bool {
	return slices.ContainsFunc(c.Terms, func(term Term) bool { return term.CommitteeHash == hash })
}

// CheckHeader returns an error if header contradicts the checkpoint. It does not verify a
// certificate, and accepts any later header of a committee that the checkpoint does not know.
func (c *Checkpoint) CheckHeader(header *chain.Header) error {
	isLater := header.Round > c.Header.Round
	switch expected := c.findTerm(header.Round).CommitteeHash; {
	case header.Round == 0 || header.Round > chain.MaxRound:
		return fmt.Errorf("round is %d, expected 1 to %d", header.Round, uint64(chain.MaxRound))
	case header.NetworkID != c.Header.NetworkID:
		return fmt.Errorf("round %d has network_id %s, the genesis file has %s", header.Round, header.NetworkID, c.Header.NetworkID)
	case header.CommitteeHash != expected && (!isLater || c.hasCommittee(header.CommitteeHash)):
		return fmt.Errorf("round %d has committee_hash %s, which is not active in that round", header.Round, header.CommitteeHash)
	case !isLater && header.NextCommitteeHash != c.findTerm(header.Round+1).CommitteeHash:
		return fmt.Errorf("round %d has next_committee_hash %s, which contradicts the verified handovers", header.Round, header.NextCommitteeHash)
	case header.Round == c.Header.Round && header.Hash() != c.Header.Hash():
		return fmt.Errorf("round %d has hash %s, but was verified with hash %s", header.Round, header.Hash(), c.Header.Hash())
	case isLater && header.PreviousRound <= c.Header.Round:
		return header.CheckParent(&c.Header)
	}
	return nil
}

// trustStore holds the checkpoint of one client, which only advances.
type trustStore struct {
	current atomic.Pointer[Checkpoint]
	path    string

	mutex   sync.Mutex
	saved   *Checkpoint
	savedAt time.Time
}

func newTrustStore(genesis *chain.Genesis, path string, maxAge time.Duration, now time.Time) (*trustStore, error) {
	t := &trustStore{path: path, saved: &Checkpoint{checkpointFormatVersion, *genesis.Header(), []Term{{1, genesis.Committee.Hash()}}}}
	if path != "" {
		if loaded, err := LoadCheckpoint(path, genesis, maxAge, now); err == nil {
			t.saved = loaded
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	t.current.Store(t.saved)
	return t, nil
}

// acceptHeader records a header whose certificate is valid, unless it contradicts the checkpoint.
// A handover is on disk before the caller can act on it.
func (t *trustStore) acceptHeader(header *chain.Header) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current.Load()
	if err := current.CheckHeader(header); err != nil {
		return markUnverifiable(err)
	}
	if header.Round > current.Header.Round && header.CommitteeHash == current.Header.NextCommitteeHash {
		current = &Checkpoint{checkpointFormatVersion, *header, current.Terms}
		if header.IsHandover() {
			current.Terms = append(slices.Clip(current.Terms), Term{header.Round + 1, header.NextCommitteeHash})
		}
		t.current.Store(current)
	}
	if len(current.Terms) > len(t.saved.Terms) || time.Since(t.savedAt) >= checkpointSaveInterval {
		return t.writeFile()
	}
	return nil
}

func (t *trustStore) saveCheckpoint() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.writeFile()
}

func (t *trustStore) writeFile() error {
	current := t.current.Load()
	if t.path == "" || current == t.saved {
		return nil
	}
	if err := jsonfile.Write(t.path, current, 0o644); err != nil {
		return fmt.Errorf("write checkpoint file: %w", err)
	}
	t.saved, t.savedAt = current, time.Now()
	return nil
}
