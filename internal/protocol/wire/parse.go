package wire

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// Reasons for dropping a message.
const (
	DropMalformed      = "malformed"
	DropInvalid        = "invalid"
	DropDuplicate      = "duplicate"
	DropNonMember      = "non_member"
	DropExcludedMember = "offender"
	DropOld            = "old"
	DropFuture         = "future"
	DropUnsolicited    = "unsolicited"
	DropRateLimited    = "rate_limited"
)

// maxView keeps view arithmetic from overflowing.
const maxView = math.MaxInt32

// NewVote returns the message for a signed vote.
func NewVote(vote chain.Vote, share chain.Share) *Vote {
	return &Vote{Kind: uint32(vote.Kind), View: vote.View, BlockHash: encodeBlockHash(vote.Kind, vote.BlockHash), Share: share[:]}
}

// Parse returns the signed statement. ok is false if a field is malformed or v is nil.
func (v *Vote) Parse() (vote chain.Vote, ok bool) {
	if len(v.GetShare()) != len(chain.Share{}) {
		return vote, false
	}
	return parseStatement(v.GetKind(), v.GetView(), v.GetBlockHash())
}

// NewCertificate returns the message for a certificate of blockHash.
func NewCertificate(certificate *chain.Certificate, blockHash chain.Hash) *Certificate {
	return &Certificate{Kind: uint32(certificate.Kind), View: certificate.View, BlockHash: encodeBlockHash(certificate.Kind, blockHash),
		Signature: certificate.Signature[:], Signers: certificate.Signers}
}

// Parse returns the unverified certificate and its block. ok is false if a field is malformed.
func (c *Certificate) Parse() (certificate *chain.Certificate, blockHash chain.Hash, ok bool) {
	vote, ok := parseStatement(c.GetKind(), c.GetView(), c.GetBlockHash())
	if !ok || len(c.GetSignature()) != len(chain.BLSSignature{}) {
		return nil, blockHash, false
	}
	signature := chain.BLSSignature(c.GetSignature())
	return &chain.Certificate{Kind: vote.Kind, View: vote.View, Signature: signature, Signers: c.GetSigners()}, vote.BlockHash, true
}

// Parse returns the statement and the share of each signer. ok is false if a field is malformed for a committee of memberCount.
func (p *PartialQuorum) Parse(memberCount int) (vote chain.Vote, shares []chain.Share, ok bool) {
	const shareSize = len(chain.Share{})
	signers := chain.Bitmap(p.GetSigners())
	vote, ok = parseStatement(p.GetKind(), p.GetView(), p.GetBlockHash())
	if !ok || !signers.Fits(memberCount) || len(p.GetShares()) != shareSize*signers.Count() {
		return vote, nil, false
	}

	for share := range slices.Chunk(p.GetShares(), shareSize) {
		shares = append(shares, chain.Share(share))
	}
	return vote, shares, true
}

// IsWellFormed reports whether the hash and the bitmap have the right sizes for a committee of memberCount.
func (b *Block) IsWellFormed(memberCount int) bool {
	return len(b.GetHash()) == len(chain.Hash{}) && chain.Bitmap(b.GetMembers()).Fits(memberCount) && len(b.GetEntries()) <= memberCount
}

func encodeBlockHash(kind chain.VoteKind, hash chain.Hash) []byte {
	if kind == chain.Nullify {
		return nil
	}
	return hash[:]
}

func parseStatement(kind, view uint32, blockHash []byte) (vote chain.Vote, ok bool) {
	isClose := kind == uint32(chain.Close) && view == 0
	if !isClose && (kind < uint32(chain.Notarize) || kind > uint32(chain.Finalize)) || view > maxView {
		return vote, false
	}
	vote = chain.Vote{Kind: chain.VoteKind(kind), View: view}
	if len(blockHash) != len(encodeBlockHash(vote.Kind, vote.BlockHash)) {
		return chain.Vote{}, false
	}
	copy(vote.BlockHash[:], blockHash)
	return vote, true
}
