package chain

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// Limits of a committee document.
const (
	// ProtocolVersion is the version of every new committee document. The peer protocol has its own version.
	ProtocolVersion = FormatVersion
	MinMembers      = 4
	MaxMembers      = 4096
	// MaxTotalWeight keeps 3 * weight within uint64, and every weight exact as a JSON number.
	MaxTotalWeight = 1<<53 - 1
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Member is one validator of a committee.
type Member struct {
	Name              string       `json:"name"`
	Weight            uint64       `json:"weight"`
	PublicKey         MemberKey    `json:"public_key"`
	BLSPublicKey      BLSPublicKey `json:"bls_public_key"`
	ProofOfPossession BLSSignature `json:"proof_of_possession"`
}

// CommitteeDocument is the content of a committee. Members and pairs are identified by their index.
type CommitteeDocument struct {
	ProtocolVersion uint16 `json:"protocol_version"`
	// PreviousHash is the committee that this one replaces; zero at genesis.
	PreviousHash Hash `json:"previous_hash"`
	// ExpiryRound is the latest activation round for which members approve the document; 0 at genesis.
	ExpiryRound uint64   `json:"expiry_round"`
	Members     []Member `json:"members"`
	Pairs       []string `json:"pairs"`
	// PairIDs and TolerancesBps have one entry per pair. Version 1 has neither them nor the fields below.
	PairIDs       []uint16 `json:"pair_ids,omitempty"`
	TolerancesBps []uint16 `json:"tolerances_bps,omitempty"`
	// FormerPairs are in the order of their delisting.
	FormerPairs []FormerPair `json:"former_pairs,omitempty"`
	// BLSKeySum is the sum of the members' keys, from which a contract subtracts those that have not signed.
	BLSKeySum BLSPublicKey `json:"bls_key_sum,omitzero"`
}

// Committee is a validated, immutable document with its derived values.
type Committee struct {
	CommitteeDocument

	hash        Hash
	totalWeight uint64
	memberIndex map[MemberKey]int
	pairIndex   map[string]int
	formerPairs map[string]*FormerPair
	blsKeys     func() []*blst.P2Affine
}

// CheckName validates the name of a member or a network.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.80q is not 1 to 64 letters, digits, '.', '_' or '-'", name)
	}
	return nil
}

// NewCommittee validates document and normalizes its pairs. For version 2 it computes BLSKeySum, and supplies consecutive
// PairIDs and default TolerancesBps if those are nil. It does not check proofs of possession: call VerifyKeys on a document
// whose hash is in no certified header.
func NewCommittee(document CommitteeDocument) (*Committee, error) {
	if document.ProtocolVersion == ProtocolVersion {
		if document.PairIDs == nil {
			for index := range document.Pairs {
				document.PairIDs = append(document.PairIDs, uint16(index))
			}
		}
		if document.TolerancesBps == nil {
			document.TolerancesBps = slices.Repeat([]uint16{DefaultToleranceBps}, len(document.Pairs))
		}
		document.BLSKeySum = sumBLSKeys(document.decodeBLSKeys())
	}
	return validateCommittee(document)
}

// validateCommittee is NewCommittee for a complete document. It does no curve arithmetic.
func validateCommittee(document CommitteeDocument) (*Committee, error) {
	if err := checkVersion("protocol_version", document.ProtocolVersion); err != nil {
		return nil, err
	}
	document.Members, document.Pairs = slices.Clone(document.Members), slices.Clone(document.Pairs)
	document.PairIDs, document.TolerancesBps = slices.Clone(document.PairIDs), slices.Clone(document.TolerancesBps)
	document.FormerPairs = append([]FormerPair(nil), document.FormerPairs...)
	c := &Committee{CommitteeDocument: document}
	if err := c.indexMembers(); err != nil {
		return nil, err
	}
	if err := c.indexPairs(); err != nil {
		return nil, err
	}
	if c.ProtocolVersion != Format1 {
		if err := c.checkListings(); err != nil {
			return nil, err
		}
	} else if c.PairIDs != nil || c.TolerancesBps != nil || c.FormerPairs != nil || c.BLSKeySum != (BLSPublicKey{}) {
		return nil, errors.New("protocol_version 1 has no pair_ids, tolerances_bps, former_pairs or bls_key_sum")
	}
	c.hash = c.computeHash()
	c.blsKeys = sync.OnceValue(c.decodeBLSKeys)
	return c, nil
}

func (c *Committee) indexMembers() error {
	if len(c.Members) < MinMembers || len(c.Members) > MaxMembers {
		return fmt.Errorf("committee has %d members, expected %d to %d: with fewer than %d, one member holds a third of the "+
			"weight and its failure halts the network",
			len(c.Members), MinMembers, MaxMembers, MinMembers)
	}
	c.memberIndex = make(map[MemberKey]int, len(c.Members))
	names, blsOwners := map[string]bool{}, map[BLSPublicKey]string{}
	for index, member := range c.Members {
		if err := CheckName(member.Name); err != nil {
			return fmt.Errorf("members[%d].%w", index, err)
		}
		switch ownerIndex, isDuplicate := c.memberIndex[member.PublicKey]; {
		case isDuplicate:
			return fmt.Errorf("members %q and %q have the duplicate public_key %s", c.Members[ownerIndex].Name, member.Name,
				member.PublicKey)
		case blsOwners[member.BLSPublicKey] != "":
			return fmt.Errorf("members %q and %q have a duplicate bls_public_key", blsOwners[member.BLSPublicKey], member.Name)
		case names[strings.ToLower(member.Name)]:
			return fmt.Errorf("members[%d].name %q is a duplicate", index, member.Name)
		case member.Weight == 0:
			return fmt.Errorf("member %q has weight 0, expected at least 1", member.Name)
		case member.Weight > MaxTotalWeight-c.totalWeight:
			return fmt.Errorf("weight %d of member %q overflows the total weight limit of %d", member.Weight, member.Name,
				uint64(MaxTotalWeight))
		}
		c.memberIndex[member.PublicKey], names[strings.ToLower(member.Name)], blsOwners[member.BLSPublicKey] = index, true, member.Name
		c.totalWeight += member.Weight
	}
	for _, member := range c.Members {
		if c.ReachesThird(member.Weight) {
			return fmt.Errorf("member %q has weight %d of %d, a third or more: its failure alone would halt the network", member.Name,
				member.Weight, c.totalWeight)
		}
	}
	return nil
}

// Hash identifies the document.
func (c *Committee) Hash() Hash { return c.hash }

// TotalWeight returns W, the sum of the members' weights.
func (c *Committee) TotalWeight() uint64 { return c.totalWeight }

// IsQuorum reports whether weight is more than two thirds of W.
func (c *Committee) IsQuorum(weight uint64) bool { return 3*weight > 2*c.totalWeight }

// QuorumWeight returns the lowest weight that is a quorum.
func (c *Committee) QuorumWeight() uint64 { return 2*c.totalWeight/3 + 1 }

// ReachesThird reports whether weight is at least W/3, and therefore includes an honest member.
func (c *Committee) ReachesThird(weight uint64) bool { return 3*weight >= c.totalWeight }

// ExceedsThird reports whether weight is more than W/3.
func (c *Committee) ExceedsThird(weight uint64) bool { return 3*weight > c.totalWeight }

// SumWeights returns the weight of a bitmap that fits the committee.
func (c *Committee) SumWeights(members Bitmap) (weight uint64) {
	for index := range members.All() {
		weight += c.Members[index].Weight
	}
	return weight
}

// FindMember returns the index of key, or -1.
func (c *Committee) FindMember(key MemberKey) int {
	if index, ok := c.memberIndex[key]; ok {
		return index
	}
	return -1
}
