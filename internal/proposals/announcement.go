package proposals

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
)

// Limits of one member's announcement.
const (
	// MaxOpenProposals leaves one approval of a report for the combination.
	MaxOpenProposals = chain.MaxApprovals - 1
	// maxAnnouncementBytes is below the transport's limit on an unrequested message.
	maxAnnouncementBytes = 96 << 10
	maxProposalBytes     = 32 << 10
)

// Proposal is a change, and optionally a listing key's signature of it.
type Proposal struct {
	Change     Change          `json:"change"`
	ListingKey chain.MemberKey `json:"listing_key,omitzero"`
	Signature  chain.Signature `json:"signature,omitzero"`
	// RecordSignatures are those of the new members' records, by name. Nothing else binds a member's BLS key to its public key.
	RecordSignatures map[string]chain.Signature `json:"record_signatures,omitempty"`
}

// Sign adds the signature of key. It fails unless the change is a listing.
func (p *Proposal) Sign(key *chain.PrivateKey) error {
	p.ListingKey, p.Signature = key.PublicKey(), key.Sign(p.buildMessage())
	return p.verify(p.Change.NetworkID)
}

// buildMessage returns the signed bytes. Their first byte differs from that of every message of package chain, which starts with a length.
func (p *Proposal) buildMessage() []byte {
	return fmt.Appendf(nil, "pico-oracle/v1/listing %s", p.Change.ComputeID())
}

func (p *Proposal) isSigned() bool { return p.ListingKey != chain.MemberKey{} }

// verify checks everything that does not depend on a committee, except proofs of possession.
func (p *Proposal) verify(networkID chain.Hash) error {
	switch size := len(encodeJSON(p)); {
	case size > maxProposalBytes:
		return fmt.Errorf("the proposal has %d bytes, the limit is %d: split it, or send it as a file", size, maxProposalBytes)
	case p.Change.NetworkID != networkID:
		return fmt.Errorf("network_id of the proposal is %s, expected %s", p.Change.NetworkID, networkID)
	case p.isSigned() && !p.Change.IsListing():
		return errors.New("a listing key signs only added pairs: members, weights, delistings and tolerances need explicit approvals")
	case p.isSigned() && !(chain.StandardVerifier{}).Verify(p.ListingKey, p.buildMessage(), p.Signature):
		return fmt.Errorf("the signature of listing key %s is invalid", p.ListingKey)
	}
	if err := p.Change.validate(); err != nil {
		return err
	}
	for name, signature := range p.RecordSignatures {
		index := slices.IndexFunc(p.Change.Members, func(member chain.Member) bool { return member.Name == name })
		if index < 0 {
			return fmt.Errorf("record_signatures has %.80q, which is not among the members of the change", name)
		}
		if err := membership.VerifyRecordSignature(p.Change.Members[index], signature); err != nil {
			return err
		}
	}
	return nil
}

// listUnsignedMembers returns the members of a verified proposal that have a new name or key, and no record's signature.
func (p *Proposal) listUnsignedMembers(current *chain.Committee) (names []string) {
	for _, member := range p.Change.Members {
		index := current.FindMember(member.PublicKey)
		isKept := index >= 0 && current.Members[index].Name == member.Name && current.Members[index].BLSPublicKey == member.BLSPublicKey
		if _, isSigned := p.RecordSignatures[member.Name]; !isKept && !isSigned {
			names = append(names, member.Name)
		}
	}
	return names
}

// Announcement is all that one member proposes or approves. Members send it directly, so the connection authenticates it.
// It has the whole changes, so a proposal reaches every member once one honest member has approved it.
type Announcement struct {
	Entries []*Entry `json:"entries"`
}

// Entry is one proposal of an announcement.
type Entry struct {
	Proposal   Proposal `json:"proposal"`
	IsApproved bool     `json:"approved,omitzero"`

	// The fields below are set by prepare. edits has the first lines of editCount.
	id        chain.Hash
	subjects  []string
	edits     []string
	editCount int
	// isAltered caches whether a handover between the base and the committee alteredAsOf has altered a subject.
	isAltered   bool
	alteredAsOf chain.Hash
}

// prepare verifies the proposal, and computes the derived fields.
func (e *Entry) prepare(networkID chain.Hash) error {
	if err := e.Proposal.verify(networkID); err != nil {
		return err
	}
	e.id, e.subjects = e.Proposal.Change.ComputeID(), e.Proposal.Change.listSubjects()
	edits := e.Proposal.Change.listEdits()
	e.edits, e.editCount = slices.Clone(edits[:min(len(edits), maxListedEditCount)]), len(edits)
	return nil
}

// decodeAnnouncement returns the prepared entries of payload, which have distinct IDs.
func decodeAnnouncement(payload []byte, networkID chain.Hash) ([]*Entry, error) {
	var announcement Announcement
	if err := chain.UnmarshalStrict(payload, &announcement); err != nil {
		return nil, err
	}
	if len(announcement.Entries) > MaxOpenProposals {
		return nil, fmt.Errorf("entries has %d proposals, the limit is %d", len(announcement.Entries), MaxOpenProposals)
	}
	isSeen := map[chain.Hash]bool{}
	for index, entry := range announcement.Entries {
		if entry == nil {
			return nil, fmt.Errorf("entries[%d] is null", index)
		}
		if err := entry.prepare(networkID); err != nil {
			return nil, fmt.Errorf("entries[%d]: %w", index, err)
		}
		if isSeen[entry.id] {
			return nil, fmt.Errorf("entries[%d] repeats proposal %s", index, entry.id)
		}
		isSeen[entry.id] = true
	}
	return announcement.Entries, nil
}
