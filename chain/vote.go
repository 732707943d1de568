package chain

import (
	"errors"
	"fmt"
	"slices"
)

// VoteKind is one of the three votes of Simplex agreement, Restart or Close.
type VoteKind uint8

// The vote kinds.
const (
	Notarize VoteKind = iota + 1
	Nullify
	Finalize
	// Restart is no vote. It is the kind of the certificate that a restart gives its base.
	Restart
	// Close promises to vote for no commit outside the seal that it names. Its certificate decides no block, and no document has one.
	Close
)

const voteDomain = "vote"

var voteKindNames = []string{Notarize: "notarize", Nullify: "nullify", Finalize: "finalize", Restart: "restart"}

// IsValid reports whether k is one of the three votes.
func (k VoteKind) IsValid() bool { return k >= Notarize && k <= Finalize }

func (k VoteKind) String() string {
	if k == Close {
		return "close"
	}
	if !k.IsValid() && k != Restart {
		return fmt.Sprintf("VoteKind(%d)", uint8(k))
	}
	return voteKindNames[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k VoteKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *VoteKind) UnmarshalText(text []byte) error {
	index := slices.Index(voteKindNames, string(text))
	if index < int(Notarize) {
		return fmt.Errorf("vote kind is %.20q, expected notarize, nullify, finalize or restart", text)
	}
	*k = VoteKind(index)
	return nil
}

// Vote is the statement that a member signs at one height. BlockHash is zero for Nullify.
type Vote struct {
	Kind      VoteKind `json:"kind"`
	View      uint32   `json:"view"`
	BlockHash Hash     `json:"block_hash"`
}

// Message returns the signed bytes.
func (v Vote) Message(scope Scope, height uint64) []byte {
	return scope.newMessage(voteDomain, height).uint8(uint8(v.Kind)).uint32(v.View).fixed(v.BlockHash[:])
}

// ConflictsWith reports whether no honest member casts both votes at one height.
func (v Vote) ConflictsWith(other Vote) bool {
	if v.View != other.View || v.Kind == Close || other.Kind == Close {
		return false
	}
	if v.Kind == other.Kind {
		return v.BlockHash != other.BlockHash
	}
	return v.Kind != Notarize && other.Kind != Notarize
}

// Certificate is the aggregate signature of a quorum on one vote.
type Certificate struct {
	Kind      VoteKind     `json:"kind"`
	View      uint32       `json:"view"`
	Signature BLSSignature `json:"signature"`
	Signers   Bitmap       `json:"signers"`
	// Incarnation identifies the restart. It is zero for the other kinds.
	Incarnation uint64 `json:"incarnation,omitzero"`
}

// ErrInvalidSignature is wrapped by the errors for a signature that does not verify.
var ErrInvalidSignature = errors.New("invalid signature")

// Claim checks that the signers are a quorum of committee, and returns what remains to be verified.
func (c *Certificate) Claim(committee *Committee, scope Scope, height uint64, blockHash Hash) (Claim, error) {
	if c.Incarnation != 0 {
		return Claim{}, fmt.Errorf("a %s certificate has the incarnation of a restart", c.Kind)
	}
	if !c.Signers.Fits(len(committee.Members)) {
		return Claim{}, fmt.Errorf("certificate signers %x do not fit %d members", []byte(c.Signers), len(committee.Members))
	}
	if weight := committee.SumWeights(c.Signers); !committee.IsQuorum(weight) {
		return Claim{}, fmt.Errorf("certificate signers have weight %d of %d, which is not a quorum", weight, committee.totalWeight)
	}
	return Claim{committee, c.Signers, Vote{c.Kind, c.View, blockHash}.Message(scope, height), c.Signature}, nil
}

func (c *Certificate) encode(e encoder) encoder {
	e = e.uint8(uint8(c.Kind)).uint32(c.View).fixed(c.Signature[:]).bytes(c.Signers)
	if c.Kind == Restart {
		e = e.uint64(c.Incarnation)
	}
	return e
}

func (c *Certificate) decode(d *decoder) {
	c.Kind, c.View = VoteKind(d.uint8()), d.uint32()
	d.fixed(c.Signature[:])
	c.Signers = d.bytes()
	if c.Kind == Restart {
		c.Incarnation = d.uint64()
	}
}
