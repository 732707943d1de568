package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// checkpointFormatVersion 2 adds the certificate to format 1.
const checkpointFormatVersion = 2

// Checkpoint is a root of trust that is newer than the genesis file. It is immutable.
type Checkpoint struct {
	FormatVersion int `json:"format_version"`
	// Header is the newest verified header.
	Header chain.Header `json:"header"`
	// Certificate is kept as one half of the proof of a fork. It is zero in format 1.
	Certificate chain.Certificate `json:"certificate,omitzero"`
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
	stored, err := readCheckpoint(path, genesis)
	if err != nil {
		return nil, err
	}
	checkpoint := &stored.Checkpoint
	if err := CheckRootAge(genesis, &checkpoint.Header, maxAge, now); err != nil {
		return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
	}
	return checkpoint, nil
}

// storedCheckpoint has pending state if the TypeScript SDK has exported it.
type storedCheckpoint struct {
	Checkpoint
	Pending pendingState `json:"pending"`
}

func readCheckpoint(path string, genesis *chain.Genesis) (*storedCheckpoint, error) {
	checkpoint := new(storedCheckpoint)
	if err := jsonfile.Read(path, checkpoint); err != nil {
		return nil, fmt.Errorf("read checkpoint file: %w", err)
	}
	if err := checkpoint.validate(genesis); err != nil {
		return nil, fmt.Errorf("checkpoint file %s: %w", path, err)
	}
	return checkpoint, nil
}

// CheckRootAge returns ErrCheckpointExpired if root, a trusted header or genesis.Header(), is older
// than maxAge at now. Its committee may have retired since then, and could forge its successors.
func CheckRootAge(genesis *chain.Genesis, root *chain.Header, maxAge time.Duration, now time.Time) error {
	age := now.Sub(time.UnixMilli(max(genesis.QuoteTimeMs(root), genesis.GenesisTimeMs)))
	if age <= maxAge {
		return nil
	}
	name := fmt.Sprintf("round %d", root.Round)
	if root.Round == 0 {
		name = "the genesis file"
	}
	return fmt.Errorf("%w: the root of trust, %s, is %s old and the limit is %s; "+
		"copy a recent checkpoint file from a client that you trust, or create one from a node that you trust with "+
		"`oracle checkpoint --trust-expired-checkpoint --url URL --genesis FILE [--checkpoint FILE]`",
		ErrCheckpointExpired, name, age.Round(time.Second), maxAge)
}

func (c *Checkpoint) validate(genesis *chain.Genesis) error {
	switch {
	case c.FormatVersion < 1 || c.FormatVersion > checkpointFormatVersion:
		return fmt.Errorf("format_version is %d, expected 1 to %d", c.FormatVersion, checkpointFormatVersion)
	case c.Header.NetworkID != genesis.NetworkID():
		return fmt.Errorf("header.network_id is %s, the genesis file has %s", c.Header.NetworkID, genesis.NetworkID())
	case len(c.Terms) == 0 || c.Terms[0] != Term{1, genesis.Committee.Hash()}:
		return errors.New("terms does not start with the genesis committee in round 1")
	case c.findTermIndex(c.Header.Round+1) != len(c.Terms)-1 || c.Terms[len(c.Terms)-1].CommitteeHash != c.Header.NextCommitteeHash:
		return fmt.Errorf("terms does not end with header.next_committee_hash %s", c.Header.NextCommitteeHash)
	}
	for index, term := range c.Terms[1:] {
		if term.FirstRound <= c.Terms[index].FirstRound {
			return fmt.Errorf("terms[%d].first_round %d is out of order", index+1, term.FirstRound)
		}
	}
	if expected := c.findTerm(c.Header.Round).CommitteeHash; c.Header.Round > 0 && c.Header.CommitteeHash != expected {
		return fmt.Errorf("header.committee_hash is %s, terms has %s in that round", c.Header.CommitteeHash, expected)
	}
	if c.Header.CommitteeHash == genesis.Committee.Hash() {
		return checkStoredCertificate(genesis, genesis.Committee, c.getCertifiedHeader())
	}
	return nil
}

// checkStoredCertificate detects damage to a header from a file. Format 1 has no certificate.
func checkStoredCertificate(genesis *chain.Genesis, committee *chain.Committee, header *chain.CertifiedHeader) error {
	if len(header.Certificate.Signers) == 0 {
		return nil
	}
	if err := header.Verify(genesis.NetworkID(), committee, &header.Certificate); err != nil {
		return fmt.Errorf("the file is damaged, replace it with a trusted copy: %w", err)
	}
	return nil
}

// findTerm returns the newest known term that began by round.
func (c *Checkpoint) findTerm(round uint64) Term { return c.Terms[c.findTermIndex(round)] }

func (c *Checkpoint) findTermIndex(round uint64) int {
	return sort.Search(len(c.Terms)-1, func(index int) bool { return c.Terms[index+1].FirstRound > round })
}

// findTermEnd returns the first round after the term of round, which is unbounded for the current term.
func (c *Checkpoint) findTermEnd(round uint64) uint64 {
	if next := c.findTermIndex(round) + 1; next < len(c.Terms) {
		return c.Terms[next].FirstRound
	}
	return math.MaxUint64
}

func (c *Checkpoint) hasCommittee(hash chain.Hash) bool {
	return slices.ContainsFunc(c.Terms, func(term Term) bool { return term.CommitteeHash == hash })
}

func (c *Checkpoint) getCertifiedHeader() *chain.CertifiedHeader {
	return &chain.CertifiedHeader{Header: c.Header, HeaderHash: c.Header.Hash(), Certificate: c.Certificate}
}

// checkTimestamp returns an error if header claims a time after the end of its term. Keys that have
// retired could otherwise answer for the present, with an old round number and a new timestamp.
func (c *Checkpoint) checkTimestamp(genesis *chain.Genesis, header *chain.Header) error {
	nextIndex := c.findTermIndex(header.Round) + 1
	if nextIndex == len(c.Terms) {
		return nil
	}
	endMs := genesis.SampleTimeMs(c.Terms[nextIndex].FirstRound)
	if header.TimestampMs >= endMs {
		return fmt.Errorf("round %d has the timestamp %s, but its committee retired at %s",
			header.Round, formatTime(header.TimestampMs), formatTime(endMs))
	}
	return nil
}

// CheckHeader returns an error if header contradicts the checkpoint. It does not verify a
// certificate, and accepts any later header of a committee that the checkpoint does not know.
func (c *Checkpoint) CheckHeader(header *chain.Header) error {
	if err := c.checkCommittee(header); err != nil {
		return err
	}
	if header.Round <= c.Header.Round && header.NextCommitteeHash != c.findTerm(header.Round+1).CommitteeHash {
		return fmt.Errorf("round %d has next_committee_hash %s, which contradicts the verified handovers",
			header.Round, header.NextCommitteeHash)
	}
	return chain.CheckSameChain(&c.Header, header)
}

// checkCommittee returns an error if no certificate can make header valid, so that it proves no fork either.
func (c *Checkpoint) checkCommittee(header *chain.Header) error {
	isActive := header.CommitteeHash == c.findTerm(header.Round).CommitteeHash && !c.Header.Retires(header)
	isUnknownSuccessor := header.Round > c.Header.Round && !c.hasCommittee(header.CommitteeHash)
	switch {
	case header.Round == 0 || header.Round > chain.MaxRound:
		return fmt.Errorf("round is %d, expected 1 to %d", header.Round, uint64(chain.MaxRound))
	case header.NetworkID != c.Header.NetworkID:
		return fmt.Errorf("round %d has network_id %s, the genesis file has %s", header.Round, header.NetworkID, c.Header.NetworkID)
	case !isActive && !isUnknownSuccessor:
		return fmt.Errorf("round %d has committee_hash %s, which is not active in that round", header.Round, header.CommitteeHash)
	}
	return nil
}
