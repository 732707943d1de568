package proof

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// Commit is a member's signed commitment.
type Commit struct {
	MemberIndex int   `json:"member_index"`
	Round       int64 `json:"round"`
	Digest      Hash  `json:"commit"`
	Signature   Bytes `json:"signature"`
}

// BuildMessage returns the bytes that the commit signs at the seal height.
func (c *Commit) BuildMessage(scope Scope, height int64) []byte {
	return scope.newMessage("commit").i64(height).u16(c.MemberIndex).i64(c.Round).hash(c.Digest)
}

// Seal fixes the commits of a round.
type Seal struct {
	Height      int64    `json:"height"`
	ParentHash  Hash     `json:"parent_hash,omitzero"`
	Incarnation int64    `json:"incarnation,omitzero"`
	Round       int64    `json:"round"`
	Commits     []Commit `json:"commits"`
}

func (s *Seal) computeHash(formatVersion int) Hash {
	m := newMessage(formatVersion, "seal").i64(s.Height)
	if formatVersion == Format1 {
		m = m.hash(s.ParentHash)
	} else {
		m = m.i64(s.Incarnation)
	}
	m = m.i64(s.Round).u16(len(s.Commits))
	for _, commit := range s.Commits {
		m = m.u16(commit.MemberIndex).i64(commit.Round).hash(commit.Digest).raw(commit.Signature)
	}
	return m.sum()
}

// Reveal is the opening of a commit.
type Reveal struct {
	MemberIndex int      `json:"member_index"`
	Salt        Hash     `json:"salt"`
	SampledAtMs int64    `json:"sampled_at_ms"`
	Approvals   []Hash   `json:"approvals"`
	Prices      []Price  `json:"prices"`
	Bounds      []Bounds `json:"bounds,omitzero"`
	Closed      Bytes    `json:"closed,omitzero"`
}

// hasEveryPair reports whether the report has the lists of formatVersion, each with pairCount entries.
func (r *Reveal) hasEveryPair(formatVersion, pairCount int) bool {
	if formatVersion == Format1 {
		return len(r.Prices) == pairCount && len(r.Bounds)+len(r.Closed) == 0
	}
	return len(r.Prices) == pairCount && len(r.Bounds) == pairCount && r.Closed.isBitmapOver(pairCount)
}

// ComputeDigest returns the digest that the reveal opens for publicKey in seal.
func (r *Reveal) ComputeDigest(scope Scope, seal *Seal, publicKey Hash) Hash {
	m := scope.newMessage("commitment").i64(seal.Height).i64(seal.Round).
		hash(publicKey).hash(r.Salt).i64(r.SampledAtMs).u16(len(r.Approvals))
	for _, approval := range r.Approvals {
		m = m.hash(approval)
	}
	m = m.u16(len(r.Prices))
	for _, price := range r.Prices {
		m = m.u32(uint32(price))
	}
	for _, bounds := range r.Bounds {
		m = m.raw(bounds.encode())
	}
	return m.raw(r.Closed).sum()
}

// Transcript is a round's seal and counted reveals.
type Transcript struct {
	Seal    Seal     `json:"seal"`
	Reveals []Reveal `json:"reveals"`
}

// Verify checks that the transcript is the one that header names, that a quorum of members signed
// its commits, and that each reveal opens its own member's commit.
func (t *Transcript) Verify(committee *Committee, parent, header *Header) error {
	seal := &t.Seal
	if seal.computeHash(header.FormatVersion) != header.SealHash || seal.Height != parent.Height+1 ||
		seal.Incarnation != header.Incarnation ||
		header.FormatVersion == Format1 && seal.ParentHash != parent.ComputeHash() {
		return errors.New("the seal does not match seal_hash or the parent")
	}
	digests, err := seal.verifyCommits(header.GetScope(), committee, parent)
	if err != nil {
		return err
	}
	previousIndex := -1
	for _, reveal := range t.Reveals {
		index := reveal.MemberIndex
		digest, isSealed := digests[index]
		if !isSealed || index <= previousIndex || !header.Counted.HasBit(index) {
			return fmt.Errorf("the reveal of member %d is repeated, unsealed or uncounted", index)
		}
		if !reveal.hasEveryPair(header.FormatVersion, len(committee.Pairs)) ||
			reveal.ComputeDigest(header.GetScope(), seal, committee.Members[index].PublicKey) != digest {
			return fmt.Errorf("the reveal of member %d does not open its commit", index)
		}
		previousIndex = index
	}
	if t.sumRevealWeight(committee) != committee.SumWeight(header.Counted.HasBit) {
		return errors.New("a counted member has no reveal")
	}
	return nil
}

func (t *Transcript) sumRevealWeight(committee *Committee) (weight int64) {
	for _, reveal := range t.Reveals {
		weight += committee.Members[reveal.MemberIndex].Weight
	}
	return weight
}

// verifyCommits returns the digests of the sealed members by index.
func (s *Seal) verifyCommits(scope Scope, committee *Committee, parent *Header) (map[int]Hash, error) {
	digests := map[int]Hash{}
	var rounds samples
	previousIndex := -1
	for _, commit := range s.Commits {
		index := commit.MemberIndex
		isOld := commit.Round < 1 || scope.FormatVersion == 1 && commit.Round <= parent.Round
		if index <= previousIndex || index >= len(committee.Members) || isOld {
			return nil, fmt.Errorf("the commit of member %d for round %d is repeated, old or from a non-member", index, commit.Round)
		}
		member := committee.Members[index]
		if !ed25519.Verify(member.PublicKey[:], commit.BuildMessage(scope, s.Height), commit.Signature) {
			return nil, fmt.Errorf("the commit of member %d has an invalid signature", index)
		}
		if commit.Round == s.Round {
			digests[index] = commit.Digest
		}
		rounds = append(rounds, sample{commit.Round, member.Weight})
		previousIndex = index
	}
	if !committee.IsQuorum(rounds.sumWeight()) || rounds.findMedian() != s.Round {
		return nil, fmt.Errorf("the seal lacks a quorum, or its round %d is not the median", s.Round)
	}
	if s.Round <= parent.Round || s.Round < s.Incarnation {
		return nil, fmt.Errorf("the seal has the old round %d", s.Round)
	}
	return digests, nil
}

// Evidence is a proof that a member equivocated.
type Evidence struct {
	FormatVersion int      `json:"format_version,omitzero"`
	Incarnation   int64    `json:"incarnation,omitzero"`
	CommitteeHash Hash     `json:"committee_hash"`
	Height        int64    `json:"height"`
	MemberIndex   int      `json:"member_index"`
	Commits       []Commit `json:"commits"`
	Votes         []Vote   `json:"votes"`
}

// Verify checks that the member of committee signed two conflicting messages.
func (e *Evidence) Verify(networkID Hash, committee *Committee) error {
	if e.MemberIndex < 0 || e.MemberIndex >= len(committee.Members) || !e.isConflict() {
		return fmt.Errorf("the evidence against member %d holds no conflict", e.MemberIndex)
	}
	scope := Scope{max(Format1, e.FormatVersion), networkID, e.CommitteeHash, e.Incarnation}
	for _, commit := range e.Commits {
		signed := commit.BuildMessage(scope, e.Height)
		if commit.MemberIndex != e.MemberIndex || !ed25519.Verify(committee.Members[e.MemberIndex].PublicKey[:], signed, commit.Signature) {
			return fmt.Errorf("member %d did not sign a commit of the evidence", e.MemberIndex)
		}
	}
	signers := NewBitmap(len(committee.Members))
	signers.SetBit(e.MemberIndex)
	for _, vote := range e.Votes {
		if err := vote.verifySignature(scope, e.Height, committee, signers); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evidence) isConflict() bool {
	if len(e.Commits) == 2 {
		return e.Commits[0].Round != e.Commits[1].Round || e.Commits[0].Digest != e.Commits[1].Digest
	}
	if len(e.Votes) != 2 || e.Votes[0].View != e.Votes[1].View {
		return false
	}
	first, second := e.Votes[0], e.Votes[1]
	if first.Kind == second.Kind {
		return first.BlockHash != second.BlockHash
	}
	return min(first.Kind, second.Kind) == "finalize" && max(first.Kind, second.Kind) == "nullify"
}
