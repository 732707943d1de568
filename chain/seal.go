package chain

import "fmt"

const commitSize = 2 + 8 + len(Hash{}) + len(Signature{})

// Commit is a member's signed commitment to one report.
type Commit struct {
	Member    int       `json:"member_index"`
	Round     uint64    `json:"round"`
	Digest    Hash      `json:"commit"`
	Signature Signature `json:"signature"`
}

// Message returns the signed bytes for the seal at height.
func (c *Commit) Message(scope Scope, height uint64) []byte {
	return scope.newMessage("commit", height).uint16(c.Member).uint64(c.Round).fixed(c.Digest[:])
}

// Verify checks that a member of committee signed c for the seal at height.
func (c *Commit) Verify(verifier Verifier, scope Scope, committee *Committee, height uint64) error {
	if c.Member < 0 || c.Member >= len(committee.Members) {
		return fmt.Errorf("commit has member_index %d, the committee has %d members", c.Member, len(committee.Members))
	}
	if !verifier.Verify(committee.Members[c.Member].PublicKey, c.Message(scope, height), c.Signature) {
		return fmt.Errorf("commit of member %d: %w", c.Member, ErrInvalidSignature)
	}
	return nil
}

// ConflictsWith reports whether c and other are different commitments of one member.
func (c *Commit) ConflictsWith(other *Commit) bool {
	return c.Member == other.Member && (c.Round != other.Round || c.Digest != other.Digest)
}

// Encode returns the canonical encoding.
func (c *Commit) Encode() []byte { return c.encode(make(encoder, 0, commitSize)) }

// DecodeCommit decodes the output of Commit.Encode.
func DecodeCommit(data []byte) (*Commit, error) { return decodeAll("commit", data, (*Commit).decode) }

func (c *Commit) encode(e encoder) encoder {
	return e.uint16(c.Member).uint64(c.Round).fixed(c.Digest[:]).fixed(c.Signature[:])
}

func (c *Commit) decode(d *decoder) {
	c.Member, c.Round = d.uint16(), d.uint64()
	d.fixed(c.Digest[:])
	d.fixed(c.Signature[:])
}

// Seal is the block that fixes a round's commits. Seals have odd heights.
type Seal struct {
	Height      uint64 `json:"height"`
	Incarnation uint64 `json:"incarnation,omitzero"`
	// ParentHash is set exactly in format 1.
	ParentHash Hash `json:"parent_hash"`
	// Round is the weighted median of the commits' rounds. Only commits for it can be revealed.
	Round uint64 `json:"round"`
	// Commits are in increasing member order.
	Commits []Commit `json:"commits"`
}

// Hash identifies the seal.
func (s *Seal) Hash() Hash { return s.encode(newMessage(s.FormatVersion(), "seal")).hash() }

// FormatVersion returns the format of the seal and of its commits and reveals.
func (s *Seal) FormatVersion() uint16 {
	if s.ParentHash.IsZero() {
		return FormatVersion
	}
	return Format1
}

// SealedMembers returns the members that committed for the seal's round.
func (s *Seal) SealedMembers(memberCount int) Bitmap {
	sealed := NewBitmap(memberCount)
	for index := range s.Commits {
		if s.Commits[index].Round == s.Round {
			sealed.Set(s.Commits[index].Member)
		}
	}
	return sealed
}

func (s *Seal) encode(e encoder) encoder {
	if s.FormatVersion() == Format1 {
		e = e.uint64(s.Height).fixed(s.ParentHash[:])
	} else {
		e = e.uint64(s.Height).uint64(s.Incarnation)
	}
	e = e.uint64(s.Round).uint16(len(s.Commits))
	for index := range s.Commits {
		e = s.Commits[index].encode(e)
	}
	return e
}

func (s *Seal) decode(d *decoder, formatVersion uint16) {
	s.Height = d.uint64()
	if formatVersion == Format1 {
		d.fixed(s.ParentHash[:])
	} else {
		s.Incarnation = d.uint64()
	}
	if s.FormatVersion() != formatVersion {
		d.fail(fmt.Errorf("seal of format %d has a zero parent_hash", formatVersion))
	}
	s.Round = d.uint64()
	s.Commits = make([]Commit, d.count(commitSize))
	for index := range s.Commits {
		s.Commits[index].decode(d)
	}
}
