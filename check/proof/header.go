package proof

import (
	"bytes"
	"errors"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
)

// signatureTag is the BLS domain separation tag of votes.
const signatureTag = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

var voteKindCodes = map[string]byte{"notarize": 1, "nullify": 2, "finalize": 3}

// Header is the signed part of a round.
type Header struct {
	FormatVersion        int   `json:"format_version"`
	NetworkID            Hash  `json:"network_id"`
	Height               int64 `json:"height"`
	Round                int64 `json:"round"`
	PreviousRound        int64 `json:"previous_round"`
	PreviousHash         Hash  `json:"previous_hash"`
	TimestampMs          int64 `json:"timestamp_ms"`
	CommitteeHash        Hash  `json:"committee_hash"`
	NextCommitteeHash    Hash  `json:"next_committee_hash"`
	PendingCommitteeHash Hash  `json:"pending_committee_hash"`
	ActivationRound      int64 `json:"activation_round"`
	SealHash             Hash  `json:"seal_hash"`
	Sealed               Bytes `json:"sealed"`
	Counted              Bytes `json:"counted"`
	Suspected            Bytes `json:"suspected"`
	ResultsRoot          Hash  `json:"results_root"`
	Incarnation          int64 `json:"incarnation,omitzero"`
	PreviousTimestampMs  int64 `json:"previous_timestamp_ms,omitzero"`
	HistoryRoot          Hash  `json:"history_root,omitzero"`
}

// ComputeHash returns the header hash.
func (h *Header) ComputeHash() Hash {
	m := newMessage(h.FormatVersion, "header").u16(h.FormatVersion).hash(h.NetworkID).i64(h.Height).i64(h.Round).
		i64(h.PreviousRound).hash(h.PreviousHash).i64(h.TimestampMs).
		hash(h.CommitteeHash).hash(h.NextCommitteeHash).hash(h.PendingCommitteeHash).i64(h.ActivationRound).
		hash(h.SealHash).bytes(h.Sealed).bytes(h.Counted).bytes(h.Suspected).hash(h.ResultsRoot)
	if h.FormatVersion == Format1 {
		return m.sum()
	}
	var flags byte
	if bytes.Equal(h.Counted, h.Sealed) {
		flags++
	}
	if h.NextCommitteeHash != h.CommitteeHash {
		flags += 2
	}
	return newMessage(Format2, "header").i64(h.Round).i64(h.TimestampMs).i64(h.PreviousTimestampMs).raw([]byte{flags}).hash(h.ResultsRoot).
		hash(m.i64(h.Incarnation).i64(h.PreviousTimestampMs).hash(h.HistoryRoot).sum()).sumKeccak()
}

// Scope is what every signature and digest binds besides its own content.
type Scope struct {
	FormatVersion            int
	NetworkID, CommitteeHash Hash
	Incarnation              int64
}

// GetScope returns the scope of the header's votes, and of its round's commits.
func (h *Header) GetScope() Scope {
	return Scope{h.FormatVersion, h.NetworkID, h.CommitteeHash, h.Incarnation}
}

func (s Scope) newMessage(domain string) message {
	m := newMessage(s.FormatVersion, domain).hash(s.NetworkID)
	switch {
	case s.FormatVersion != Format1:
		return m.hash(s.CommitteeHash).i64(s.Incarnation)
	case domain != "vote":
		return m.hash(s.CommitteeHash)
	}
	return m
}

// FollowsRestart reports whether the parent of h is the base of a restart.
func (h *Header) FollowsRestart() bool { return h.Incarnation > h.PreviousRound }

// Extends reports whether h directly follows parent.
func (h *Header) Extends(parent *Header) bool {
	return h.Height == parent.Height+2 && h.PreviousRound == parent.Round && h.Round > parent.Round &&
		h.PreviousHash == parent.ComputeHash() && h.CommitteeHash == parent.NextCommitteeHash &&
		h.FormatVersion >= parent.FormatVersion && h.Incarnation <= h.Round && (h.Incarnation == parent.Incarnation || h.FollowsRestart())
}

// Vote is one member's vote, or the aggregate vote of a certificate.
type Vote struct {
	Kind      string `json:"kind"`
	View      uint32 `json:"view"`
	BlockHash Hash   `json:"block_hash,omitzero"`
	Signature Bytes  `json:"signature"`
}

// BuildMessage returns the bytes that the vote signs.
func (v Vote) BuildMessage(scope Scope, height int64) []byte {
	return scope.newMessage("vote").i64(height).raw([]byte{voteKindCodes[v.Kind]}).u32(v.View).hash(v.BlockHash)
}

func (v Vote) verifySignature(scope Scope, height int64, committee *Committee, signers Bytes) error {
	var keys []*blst.P2Affine
	for index := range committee.Members {
		if signers.HasBit(index) {
			key := committee.getVotingKey(index)
			if key == nil {
				return fmt.Errorf("bls_public_key of member %d is not a point", index)
			}
			keys = append(keys, key)
		}
	}
	signature := new(blst.P1Affine).Uncompress(v.Signature)
	if signature == nil || !signature.FastAggregateVerify(true, keys, v.BuildMessage(scope, height), []byte(signatureTag)) {
		return errors.New("invalid vote signature")
	}
	return nil
}

// Certificate is an aggregate vote on a header.
type Certificate struct {
	Vote
	Signers Bytes `json:"signers"`
	// Incarnation is set for the kind restart.
	Incarnation int64 `json:"incarnation,omitzero"`
}

// IsRestart reports whether the certificate is that of a restart, which proves no result.
func (c Certificate) IsRestart() bool { return c.Kind == "restart" }

// VerifyRestart checks that committee has agreed to continue the chain from base.
func (c Certificate) VerifyRestart(networkID Hash, committee *Committee, base *Header) error {
	if !c.IsRestart() || c.Incarnation <= base.Round {
		return fmt.Errorf("a %q certificate of incarnation %d is no restart after round %d", c.Kind, c.Incarnation, base.Round)
	}
	c.Kind, c.BlockHash = "finalize", newMessage(Format2, "restart").hash(base.ComputeHash()).sum()
	return errors.Join(base.checkScope(networkID, committee),
		c.verifyQuorum(Scope{Format2, networkID, base.CommitteeHash, c.Incarnation}, 0, committee))
}

func (h *Header) checkScope(networkID Hash, committee *Committee) error {
	isFormat1 := h.FormatVersion == Format1 && h.Incarnation == 0 && h.PreviousTimestampMs == 0 && h.HistoryRoot == Hash{}
	if !isFormat1 && h.FormatVersion != Format2 || h.NetworkID != networkID || h.CommitteeHash != committee.ComputeHash() {
		return errors.New("the header has another format_version, network_id or committee_hash")
	}
	return nil
}

// VerifyFinal checks that the certificate makes header final under committee.
func (c Certificate) VerifyFinal(networkID Hash, committee *Committee, header *Header) error {
	isFast := c.Kind == "notarize" && c.View == 0 && bytes.Equal(header.Counted, header.Sealed)
	if c.Kind != "finalize" && !isFast {
		return fmt.Errorf("a %q certificate of view %d is not final", c.Kind, c.View)
	}
	c.BlockHash = header.ComputeHash()
	return errors.Join(header.checkScope(networkID, committee), c.verifyQuorum(header.GetScope(), header.Height, committee))
}

func (c Certificate) verifyQuorum(scope Scope, height int64, committee *Committee) error {
	memberCount := len(committee.Members)
	if !c.Signers.isBitmapOver(memberCount) {
		return fmt.Errorf("signers %x is not a bitmap over %d members", c.Signers, memberCount)
	}
	if weight := committee.SumWeight(c.Signers.HasBit); !committee.IsQuorum(weight) {
		return fmt.Errorf("signer weight %d of %d is not a quorum", weight, committee.TotalWeight())
	}
	return c.verifySignature(scope, height, committee, c.Signers)
}
