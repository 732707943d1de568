package trust

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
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
	// EarlyRound is the newest round that was verified while it lay in the future, until that round is stale.
	EarlyRound Arrival `json:"early_round,omitzero"`
	// Truncation is set until the reader acknowledges it.
	Truncation *TruncatedError `json:"truncation,omitzero"`
	// UnconfirmedFrom is set in a file whose writer lacked an endpoint's answer about the handovers from that round on.
	UnconfirmedFrom uint64 `json:"unconfirmed_from,omitzero"`
}

// Term states that a committee certifies the rounds from FirstRound until the next term begins.
type Term struct {
	FirstRound    uint64     `json:"first_round"`
	CommitteeHash chain.Hash `json:"committee_hash"`
	// FollowsBase is set if the handover before FirstRound was verified with the certificate of a restart. Unlike that of
	// any other base, its leaf is not marked, because the next committee keeps the incarnation.
	FollowsBase bool `json:"follows_base,omitzero"`
	// TotalWeight is that of a committee whose handover was verified, so that its prices need no document.
	// It is 0 in the last term, and in the terms that an earlier release has ended.
	TotalWeight uint64 `json:"total_weight,omitzero"`
}

// Arrival is the time at which a round was first verified. Its prices, and those of earlier rounds, are at least that old.
type Arrival struct {
	Round        uint64 `json:"round"`
	VerifiedAtMs int64  `json:"verified_at_ms"`
}

// NewGenesisCheckpoint returns the root of trust of a reader that has verified nothing.
func NewGenesisCheckpoint(genesis *chain.Genesis) *Checkpoint {
	terms := []Term{{FirstRound: 1, CommitteeHash: genesis.Committee.Hash()}}
	return &Checkpoint{FormatVersion: checkpointFormatVersion, Header: *genesis.Header(), Terms: terms}
}

// ParseCheckpoint decodes the JSON of a checkpoint, and checks that it belongs to genesis. It does not check its age.
func ParseCheckpoint(data []byte, genesis *chain.Genesis) (*Checkpoint, error) {
	var stored struct {
		Checkpoint
		// Pending holds the early round in the form of release 0.2.2, beside headers that are ignored.
		Pending struct {
			Headers    any     `json:"headers"`
			EarlyRound Arrival `json:"early_round"`
		} `json:"pending"`
	}
	if err := chain.UnmarshalStrict(data, &stored); err != nil {
		return nil, err
	}
	if err := stored.validate(genesis); err != nil {
		return nil, err
	}
	stored.EarlyRound = cmp.Or(stored.EarlyRound, stored.Pending.EarlyRound)
	return &stored.Checkpoint, nil
}

// ConvertForFile returns the value to store as JSON. While the header has format 1, release 0.2.2 can still read the network, and
// refuses later keys. That form omits the total weights, which only save requests, and UnconfirmedFrom, which the caller must keep.
func (c *Checkpoint) ConvertForFile() any {
	if c.Header.FormatVersion != chain.Format1 {
		return c
	}
	var stored struct {
		Checkpoint
		Pending struct {
			EarlyRound Arrival `json:"early_round"`
		} `json:"pending,omitzero"`
	}
	stored.Checkpoint, stored.Pending.EarlyRound = *c, c.EarlyRound
	stored.Terms, stored.EarlyRound, stored.UnconfirmedFrom = slices.Clone(c.Terms), Arrival{}, 0
	for index := range stored.Terms {
		stored.Terms[index].TotalWeight = 0
	}
	return &stored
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
	case c.Header.CheckFormat() != nil:
		return fmt.Errorf("header: %w", c.Header.CheckFormat())
	case c.Header.NetworkID != genesis.NetworkID():
		return fmt.Errorf("header.network_id is %s, the genesis file has %s", c.Header.NetworkID, genesis.NetworkID())
	case len(c.Terms) == 0 || c.Terms[0].FirstRound != 1 || c.Terms[0].CommitteeHash != genesis.Committee.Hash():
		return errors.New("terms does not start with the genesis committee in round 1")
	case c.FindTermIndex(c.Header.Round+1) != len(c.Terms)-1 || c.Terms[len(c.Terms)-1].CommitteeHash != c.Header.NextCommitteeHash:
		return fmt.Errorf("terms does not end with header.next_committee_hash %s", c.Header.NextCommitteeHash)
	}
	for index, term := range c.Terms[1:] {
		if term.FirstRound <= c.Terms[index].FirstRound {
			return fmt.Errorf("terms[%d].first_round %d is out of order", index+1, term.FirstRound)
		}
	}
	if expected := c.FindTerm(c.Header.Round).CommitteeHash; c.Header.Round > 0 && c.Header.CommitteeHash != expected {
		return fmt.Errorf("header.committee_hash is %s, terms has %s in that round", c.Header.CommitteeHash, expected)
	}
	if c.Header.CommitteeHash == genesis.Committee.Hash() {
		return checkStoredCertificate(genesis, genesis.Committee, c.GetCertifiedHeader())
	}
	return nil
}

// checkStoredCertificate detects damage to a header from a file. Format 1 has no certificate.
func checkStoredCertificate(genesis *chain.Genesis, committee *chain.Committee, header *chain.CertifiedHeader) error {
	if len(header.Certificate.Signers) == 0 {
		return nil
	}
	if err := header.VerifyLink(genesis.NetworkID(), committee, &header.Certificate); err != nil {
		return fmt.Errorf("the file is damaged, replace it with a trusted copy: %w", err)
	}
	return nil
}

// FindTerm returns the newest known term that began by round.
func (c *Checkpoint) FindTerm(round uint64) Term { return c.Terms[c.FindTermIndex(round)] }

// FindTermIndex returns the index in Terms of FindTerm.
func (c *Checkpoint) FindTermIndex(round uint64) int {
	return sort.Search(len(c.Terms)-1, func(index int) bool { return c.Terms[index+1].FirstRound > round })
}

// isUnmarkedBase reports whether round is a handover whose own certificate the reader has not seen.
func (c *Checkpoint) isUnmarkedBase(round uint64) bool {
	next := c.FindTerm(round + 1)
	return next.FollowsBase && next.FirstRound == round+1
}

// HasCommittee reports whether the committee with the given hash has a term.
func (c *Checkpoint) HasCommittee(hash chain.Hash) bool {
	return slices.ContainsFunc(c.Terms, func(term Term) bool { return term.CommitteeHash == hash })
}

// GetCertifiedHeader returns a copy of the header with its certificate.
func (c *Checkpoint) GetCertifiedHeader() *chain.CertifiedHeader {
	return &chain.CertifiedHeader{Header: c.Header, HeaderHash: c.Header.Hash(), Certificate: c.Certificate}
}

// CheckHeader returns an error if header contradicts the checkpoint. It does not verify a
// certificate, and accepts any later header of a committee that the checkpoint does not know.
func (c *Checkpoint) CheckHeader(header *chain.Header) error {
	isActive := header.CommitteeHash == c.FindTerm(header.Round).CommitteeHash && !c.Header.Retires(header)
	isUnknownSuccessor := header.Round > c.Header.Round && !c.HasCommittee(header.CommitteeHash)
	switch err := c.checkForm(header); {
	case err != nil:
		return err
	case !isActive && !isUnknownSuccessor:
		return fmt.Errorf("round %d has committee_hash %s, which is not active in that round", header.Round, header.CommitteeHash)
	case header.Round <= c.Header.Round && header.NextCommitteeHash != c.FindTerm(header.Round+1).CommitteeHash:
		return fmt.Errorf("round %d has next_committee_hash %s, which contradicts the verified handovers",
			header.Round, header.NextCommitteeHash)
	}
	return chain.CheckSameChain(&c.Header, header)
}

// checkForm returns an error if header belongs to no chain of the checkpoint's network.
func (c *Checkpoint) checkForm(header *chain.Header) error {
	switch {
	case header.Round == 0 || header.Round > chain.MaxRound:
		return fmt.Errorf("round is %d, expected 1 to %d", header.Round, uint64(chain.MaxRound))
	case header.NetworkID != c.Header.NetworkID:
		return fmt.Errorf("round %d has network_id %s, the genesis file has %s", header.Round, header.NetworkID, c.Header.NetworkID)
	}
	return nil
}

// IsRetired reports whether the committee with the given hash has handed over by the checkpoint's header.
func (c *Checkpoint) IsRetired(hash chain.Hash) bool {
	return hash != c.Header.NextCommitteeHash && c.HasCommittee(hash)
}

// FindHandoverRound returns the last round of the committee with the given hash, or 0 unless that has retired.
func (c *Checkpoint) FindHandoverRound(hash chain.Hash) uint64 {
	for index, next := range c.Terms[1:] {
		if c.Terms[index].CommitteeHash == hash {
			return next.FirstRound - 1
		}
	}
	return 0
}
