package chain

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// Limits of a committee document.
const (
	// ProtocolVersion is the only one that a committee document may name. The peer protocol has its own version.
	ProtocolVersion = 1
	MinMembers      = 4
	MaxMembers      = 4096
	MaxPairs        = 16384
	// MaxTotalWeight keeps 3 * weight within uint64, and every weight exact as a JSON number.
	MaxTotalWeight = 1<<53 - 1
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	pairPattern = regexp.MustCompile(`^[A-Z0-9]{1,20}-[A-Z0-9]{1,20}$`)
)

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
}

// Committee is a validated, immutable document with its derived values.
type Committee struct {
	CommitteeDocument

	hash        Hash
	totalWeight uint64
	memberIndex map[MemberKey]int
	pairIndex   map[string]int
	blsKeys     func() []*blst.P2Affine
}

// CheckName validates the name of a member or a network.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.80q is not 1 to 64 letters, digits, '.', '_' or '-'", name)
	}
	return nil
}

// NormalizePair returns the canonical spelling of a pair: "btc/usd" becomes "BTC-USD".
func NormalizePair(pair string) (string, error) {
	normalized := strings.ReplaceAll(strings.ToUpper(strings.TrimSpace(pair)), "/", "-")
	if !pairPattern.MatchString(normalized) {
		return "", fmt.Errorf("pair %.50q is not BASE-QUOTE with 1 to 20 letters or digits each", pair)
	}
	return normalized, nil
}

// NewCommittee validates document and normalizes its pairs. It does not check proofs of
// possession: call VerifyKeys on a document whose hash is in no certified header.
func NewCommittee(document CommitteeDocument) (*Committee, error) {
	if document.ProtocolVersion != ProtocolVersion {
		return nil, fmt.Errorf("protocol_version is %d, this release supports %d", document.ProtocolVersion, ProtocolVersion)
	}
	document.Members, document.Pairs = slices.Clone(document.Members), slices.Clone(document.Pairs)
	c := &Committee{CommitteeDocument: document}
	if err := c.indexMembers(); err != nil {
		return nil, err
	}
	if err := c.indexPairs(); err != nil {
		return nil, err
	}
	c.hash = c.encode(newMessage("committee")).hash()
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

func (c *Committee) indexPairs() error {
	if len(c.Pairs) == 0 || len(c.Pairs) > MaxPairs {
		return fmt.Errorf("committee has %d pairs, expected 1 to %d", len(c.Pairs), MaxPairs)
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

// FindPair returns the index of a normalized pair, or -1.
func (c *Committee) FindPair(pair string) int {
	if index, ok := c.pairIndex[pair]; ok {
		return index
	}
	return -1
}

// UnmarshalJSON decodes a document, rejects unknown keys, and validates it as NewCommittee does.
func (c *Committee) UnmarshalJSON(data []byte) error {
	var document CommitteeDocument
	if err := UnmarshalStrict(data, &document); err != nil {
		return err
	}
	committee, err := NewCommittee(document)
	if err == nil {
		*c = *committee
	}
	return err
}

// Encode returns the canonical encoding.
func (c *Committee) Encode() []byte { return c.encode(nil) }

// DecodeCommittee decodes and validates the output of Committee.Encode.
func DecodeCommittee(data []byte) (*Committee, error) {
	document, err := decodeAll("committee", data, (*CommitteeDocument).decode)
	if err != nil {
		return nil, err
	}
	committee, err := NewCommittee(*document)
	if err == nil && !slices.Equal(committee.Pairs, document.Pairs) {
		return nil, fmt.Errorf("decode committee %s: pairs are not in canonical spelling", committee.hash)
	}
	return committee, err
}

func (c *CommitteeDocument) encode(e encoder) encoder {
	e = e.uint16(int(c.ProtocolVersion)).fixed(c.PreviousHash[:]).uint64(c.ExpiryRound).uint16(len(c.Members))
	for _, m := range c.Members {
		e = e.text(m.Name).uint64(m.Weight).fixed(m.PublicKey[:]).fixed(m.BLSPublicKey[:]).fixed(m.ProofOfPossession[:])
	}
	e = e.uint16(len(c.Pairs))
	for _, pair := range c.Pairs {
		e = e.text(pair)
	}
	return e
}

func (c *CommitteeDocument) decode(d *decoder) {
	c.ProtocolVersion = uint16(d.uint16())
	d.fixed(c.PreviousHash[:])
	c.ExpiryRound = d.uint64()
	c.Members = make([]Member, d.count(len(BLSPublicKey{})))
	for index := range c.Members {
		m := &c.Members[index]
		m.Name, m.Weight = d.text(), d.uint64()
		d.fixed(m.PublicKey[:])
		d.fixed(m.BLSPublicKey[:])
		d.fixed(m.ProofOfPossession[:])
	}
	c.Pairs = make([]string, d.count(2))
	for index := range c.Pairs {
		c.Pairs[index] = d.text()
	}
}
