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
}

// ComputeHash returns the header hash.
func (h *Header) ComputeHash() Hash {
	return newMessage("header").u16(h.FormatVersion).hash(h.NetworkID).i64(h.Height).i64(h.Round).
		i64(h.PreviousRound).hash(h.PreviousHash).i64(h.TimestampMs).
		hash(h.CommitteeHash).hash(h.NextCommitteeHash).hash(h.PendingCommitteeHash).i64(h.ActivationRound).
		hash(h.SealHash).bytes(h.Sealed).bytes(h.Counted).bytes(h.Suspected).hash(h.ResultsRoot).sum()
}

// Extends reports whether h directly follows parent.
func (h *Header) Extends(parent *Header) bool {
	return h.Height == parent.Height+2 && h.PreviousRound == parent.Round && h.Round > parent.Round &&
		h.PreviousHash == parent.ComputeHash() && h.CommitteeHash == parent.NextCommitteeHash
}

// Vote is one member's vote, or the aggregate vote of a certificate.
type Vote struct {
	Kind      string `json:"kind"`
	View      uint32 `json:"view"`
	BlockHash Hash   `json:"block_hash,omitzero"`
	Signature Bytes  `json:"signature"`
}

// BuildMessage returns the bytes that the vote signs.
func (v Vote) BuildMessage(networkID Hash, height int64) []byte {
	return newMessage("vote").hash(networkID).i64(height).raw([]byte{voteKindCodes[v.Kind]}).u32(v.View).hash(v.BlockHash)
}

func (v Vote) verifySignature(networkID Hash, height int64, committee *Committee, signers Bytes) error {
	var keys []*blst.P2Affine
	for index, member := range committee.Members {
		if signers.HasBit(index) {
			key := new(blst.P2Affine).Uncompress(member.BLSPublicKey)
			if key == nil {
				return fmt.Errorf("bls_public_key of member %d is not a point", index)
			}
			keys = append(keys, key)
		}
	}
	signature := new(blst.P1Affine).Uncompress(v.Signature)
	if signature == nil || !signature.FastAggregateVerify(true, keys, v.BuildMessage(networkID, height), []byte(signatureTag)) {
		return errors.New("invalid vote signature")
	}
	return nil
}

// Certificate is an aggregate vote on a header.
type Certificate struct {
	Vote
	Signers Bytes `json:"signers"`
}

// VerifyFinal checks that the certificate makes header final under committee.
func (c Certificate) VerifyFinal(networkID Hash, committee *Committee, header *Header) error {
	if header.FormatVersion != 1 || header.NetworkID != networkID || header.CommitteeHash != committee.ComputeHash() {
		return errors.New("the header has another format_version, network_id or committee_hash")
	}
	isFast := c.Kind == "notarize" && c.View == 0 && bytes.Equal(header.Counted, header.Sealed)
	if c.Kind != "finalize" && !isFast {
		return fmt.Errorf("a %q certificate of view %d is not final", c.Kind, c.View)
	}
	memberCount := len(committee.Members)
	if len(c.Signers) != (memberCount+7)/8 || c.Signers[len(c.Signers)-1]>>((memberCount-1)%8) > 1 {
		return fmt.Errorf("signers %x is not a bitmap over %d members", c.Signers, memberCount)
	}
	if weight := committee.SumWeight(c.Signers.HasBit); !committee.IsQuorum(weight) {
		return fmt.Errorf("signer weight %d of %d is not a quorum", weight, committee.TotalWeight())
	}
	c.BlockHash = header.ComputeHash()
	return c.verifySignature(networkID, header.Height, committee, c.Signers)
}
