package chain

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Limits and defaults of a committee's pairs.
const (
	MaxPairs = 16384
	// MaxPairIDs bounds the listed and former pairs together.
	MaxPairIDs          = 2 * MaxPairs
	DefaultToleranceBps = 50
	MaxToleranceBps     = basisPointsPerUnit
)

var pairPattern = regexp.MustCompile(`^[A-Z0-9]{1,20}-[A-Z0-9]{1,20}$`)

// FormerPair is a delisted pair, which keeps its ID.
type FormerPair struct {
	Pair   string `json:"pair"`
	PairID uint16 `json:"pair_id"`
	// CommitteeHash names the last committee that listed the pair. Its handover has the pair's last result.
	CommitteeHash Hash `json:"committee_hash"`
}

// NormalizePair returns the canonical spelling of a pair: "btc/usd" becomes "BTC-USD".
func NormalizePair(pair string) (string, error) {
	normalized := strings.ReplaceAll(strings.ToUpper(strings.TrimSpace(pair)), "/", "-")
	if !pairPattern.MatchString(normalized) {
		return "", fmt.Errorf("pair %.50q is not BASE-QUOTE with 1 to 20 letters or digits each", pair)
	}
	return normalized, nil
}

// FindPair returns the index of a normalized pair, or -1.
func (c *Committee) FindPair(pair string) int {
	if index, ok := c.pairIndex[pair]; ok {
		return index
	}
	return -1
}

// FindFormerPair returns the entry of a normalized, delisted pair, or nil.
func (c *Committee) FindFormerPair(pair string) *FormerPair { return c.formerPairs[pair] }

// FindPairID returns the permanent ID of a normalized pair, listed or former, or -1.
func (c *Committee) FindPairID(pair string) int {
	if index := c.FindPair(pair); index >= 0 {
		return c.PairID(index)
	}
	if former := c.FindFormerPair(pair); former != nil {
		return int(former.PairID)
	}
	return -1
}

// PairID returns the permanent ID of the pair at index.
func (c *Committee) PairID(index int) int {
	if c.ProtocolVersion == Format1 {
		return index
	}
	return int(c.PairIDs[index])
}

// ToleranceBps returns how far the bounds of the pair at index may be from a firm price, in basis points.
func (c *Committee) ToleranceBps(index int) int {
	if c.ProtocolVersion == Format1 {
		return DefaultToleranceBps
	}
	return int(c.TolerancesBps[index])
}

func (c *CommitteeDocument) pairIDCount() int { return len(c.Pairs) + len(c.FormerPairs) }

// NewSuccessor returns the document that replaces c. Known pairs keep their IDs, and listed ones their tolerances.
// NewCommittee validates the result.
func (c *Committee) NewSuccessor(members []Member, pairs []string, expiryRound uint64) CommitteeDocument {
	document := CommitteeDocument{ProtocolVersion: ProtocolVersion, PreviousHash: c.hash, ExpiryRound: expiryRound,
		Members: members, Pairs: pairs}
	isListed, nextID := map[string]bool{}, c.pairIDCount()
	for _, spelling := range pairs {
		pair, _ := NormalizePair(spelling) // NewCommittee reports the error.
		id, tolerance := c.FindPairID(pair), DefaultToleranceBps
		if id < 0 {
			id = nextID
			nextID++
		}
		if index := c.FindPair(pair); index >= 0 {
			tolerance = c.ToleranceBps(index)
		}
		isListed[pair] = true
		document.PairIDs, document.TolerancesBps = append(document.PairIDs, uint16(id)), append(document.TolerancesBps, uint16(tolerance))
	}

	known := slices.Clone(c.FormerPairs)
	for index, pair := range c.Pairs {
		known = append(known, FormerPair{pair, uint16(c.PairID(index)), c.hash})
	}
	document.FormerPairs = slices.DeleteFunc(known, func(former FormerPair) bool { return isListed[former.Pair] })
	return document
}

// CheckReplaces returns an error unless c is a document of the current version whose predecessor is current.
func (c *Committee) CheckReplaces(current Hash) error {
	if c.PreviousHash != current {
		return fmt.Errorf("document is stale: previous_hash is %s, the current committee is %s", c.PreviousHash, current)
	}
	if c.ProtocolVersion != ProtocolVersion {
		return fmt.Errorf("document is stale: protocol_version is %d, expected %d; propose the change again", c.ProtocolVersion,
			ProtocolVersion)
	}
	return nil
}

// CheckSuccessor returns why next cannot replace c, or nil.
func (c *Committee) CheckSuccessor(next *Committee) error {
	if err := next.CheckReplaces(c.hash); err != nil {
		return err
	}
	expected := c.NewSuccessor(nil, next.Pairs, 0)
	if !slices.Equal(next.PairIDs, expected.PairIDs) || !slices.Equal(next.FormerPairs, expected.FormerPairs) {
		return fmt.Errorf("pair_ids or former_pairs of the document do not follow from committee %s", c.hash)
	}
	return nil
}

func (c *Committee) indexPairs() error {
	if len(c.Pairs) == 0 || len(c.Pairs) > MaxPairs {
		return fmt.Errorf("committee has %d pairs, expected 1 to %d", len(c.Pairs), MaxPairs)
	}
	if c.pairIDCount() > MaxPairIDs {
		return fmt.Errorf("committee has %d listed and former pairs, the limit is %d", c.pairIDCount(), MaxPairIDs)
	}
	c.pairIndex = make(map[string]int, len(c.Pairs))
	for index := range c.Pairs {
		pair, err := NormalizePair(c.Pairs[index])
		if err != nil {
			return fmt.Errorf("pairs[%d]: %w", index, err)
		}
		if _, isDuplicate := c.pairIndex[pair]; isDuplicate {
			return fmt.Errorf("pairs[%d]: %s is a duplicate", index, pair)
		}
		c.Pairs[index], c.pairIndex[pair] = pair, index
	}
	c.formerPairs = make(map[string]*FormerPair, len(c.FormerPairs))
	for index, former := range c.FormerPairs {
		if !pairPattern.MatchString(former.Pair) || c.FindPair(former.Pair) >= 0 || c.formerPairs[former.Pair] != nil {
			return fmt.Errorf("former_pairs[%d]: %.50q is a duplicate, or not in canonical spelling", index, former.Pair)
		}
		c.formerPairs[former.Pair] = &c.FormerPairs[index]
	}
	return nil
}

// checkListings checks the IDs and tolerances of a document of version 2.
func (c *CommitteeDocument) checkListings() error {
	if len(c.PairIDs) != len(c.Pairs) || len(c.TolerancesBps) != len(c.Pairs) {
		return fmt.Errorf("committee has %d pair_ids and %d tolerances_bps, expected one of each for its %d pairs", len(c.PairIDs),
			len(c.TolerancesBps), len(c.Pairs))
	}
	for index, tolerance := range c.TolerancesBps {
		if tolerance == 0 || tolerance > MaxToleranceBps {
			return fmt.Errorf("the tolerance of %s is %d bps, expected 1 to %d", c.Pairs[index], tolerance, MaxToleranceBps)
		}
	}
	if missingID := slices.Index(c.listPairsByID(), ""); missingID >= 0 {
		return fmt.Errorf("no pair has the ID %d, expected each of 0 to %d once", missingID, c.pairIDCount()-1)
	}
	return nil
}

// listPairsByID returns the listed and former pairs, indexed by ID. It omits an ID that is out of range.
func (c *CommitteeDocument) listPairsByID() []string {
	pairs := make([]string, c.pairIDCount())
	setPair := func(id uint16, pair string) {
		if int(id) < len(pairs) {
			pairs[id] = pair
		}
	}
	for index, pair := range c.Pairs {
		setPair(c.PairIDs[index], pair)
	}
	for _, former := range c.FormerPairs {
		setPair(former.PairID, former.Pair)
	}
	return pairs
}
