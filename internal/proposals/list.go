package proposals

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// maxListedEditCount bounds the lines of one proposal in a list.
const maxListedEditCount = 8

// tally is one change, with the members that have announced it.
type tally struct {
	entry *Entry
	state State
	// own is nil if the operator has not decided.
	own *decision
	// approvers and announcers are by member index.
	approvers, announcers []bool
}

// listEntries returns this node's entries, and then those of the other members. IDs repeat.
func (s *Service) listEntries() (entries []*Entry) {
	for index := range s.decisions {
		entries = append(entries, &s.decisions[index].Entry)
	}
	for _, announced := range s.announcements {
		entries = append(entries, announced...)
	}
	return entries
}

func (s *Service) findAnnouncedEntry(id chain.Hash) *Entry {
	entries := s.listEntries()
	if index := slices.IndexFunc(entries, func(entry *Entry) bool { return entry.id == id }); index >= 0 {
		return entries[index]
	}
	return nil
}

// collectRecordSignatures returns those of every copy of a proposal. They are outside its ID, so a faulty member can omit them.
func (s *Service) collectRecordSignatures(id chain.Hash) map[string]chain.Signature {
	signatures := map[string]chain.Signature{}
	for _, entry := range s.listEntries() {
		if entry.id == id {
			maps.Copy(signatures, entry.Proposal.RecordSignatures)
		}
	}
	return signatures
}

func (s *Service) tallyProposals() []*tally {
	members := s.position.current.Members
	tallies := map[chain.Hash]*tally{}
	addEntry := func(entry *Entry, memberIndex int) *tally {
		t := tallies[entry.id]
		if t == nil {
			t = &tally{entry: entry, state: s.position.classify(entry),
				approvers: make([]bool, len(members)), announcers: make([]bool, len(members))}
			tallies[entry.id] = t
		}
		if memberIndex >= 0 {
			t.announcers[memberIndex], t.approvers[memberIndex] = true, entry.IsApproved
		}
		return t
	}
	for index := range s.decisions {
		d, memberIndex := &s.decisions[index], s.position.current.FindMember(s.options.Self)
		if d.IsRevoked {
			memberIndex = -1
		}
		addEntry(&d.Entry, memberIndex).own = d
	}
	for index, member := range members {
		for _, entry := range s.announcements[member.PublicKey] {
			addEntry(entry, index)
		}
	}
	return slices.Collect(maps.Values(tallies))
}

// buildList orders the proposals by approving weight, so those that one member invents come last.
func (s *Service) buildList(tallies []*tally) *schema.ProposalList {
	current := s.position.current
	list := &schema.ProposalList{Round: s.position.nextRound - 1, TotalWeight: current.TotalWeight(), QuorumWeight: current.QuorumWeight(),
		Proposals: []schema.Proposal{}}
	for _, t := range tallies {
		if t.state.IsActive() && slices.Contains(t.announcers, true) || t.own != nil && !t.own.IsRevoked {
			list.Proposals = append(list.Proposals, s.describeTally(t))
		}
	}
	slices.SortFunc(list.Proposals, func(a, b schema.Proposal) int {
		return cmp.Or(cmp.Compare(b.ApprovingWeight, a.ApprovingWeight), chain.CompareHashes(a.ID, b.ID))
	})
	list.ProposalCount = len(list.Proposals)
	return list
}

func (s *Service) describeTally(t *tally) schema.Proposal {
	proposal := schema.Proposal{ID: t.entry.id, State: string(t.state), ExpiryRound: t.entry.Proposal.Change.ExpiryRound,
		Edits: t.entry.edits, EditCount: t.entry.editCount, Proposers: []string{}, Approvers: []string{}}
	for index, member := range s.position.current.Members {
		if t.approvers[index] {
			proposal.Approvers = append(proposal.Approvers, member.Name)
			proposal.ApprovingWeight += member.Weight
		} else if t.announcers[index] {
			proposal.Proposers = append(proposal.Proposers, member.Name)
		}
	}
	switch isApproved := t.own != nil && t.own.Entry.IsApproved; {
	case !t.state.IsActive():
	case isApproved && s.planner.singles[t.entry.id] == nil:
		proposal.Note = "withheld: the change would make the current committee invalid"
	case !isApproved && s.pairChecks[t.entry.id].failure != "":
		proposal.Note = "not approved automatically: " + s.pairChecks[t.entry.id].failure
	case t.state == StateOpen && s.position.current.IsQuorum(proposal.ApprovingWeight):
		proposal.Note = s.explainDelay(&t.entry.Proposal.Change)
	}
	return proposal
}

// explainDelay returns why a change that a quorum approves is not pending.
func (s *Service) explainDelay(change *Change) string {
	switch at := &s.position; {
	case at.hasPending:
		return "follows the pending change"
	case change.altersMembers():
		return "is scheduled once a quorum of the new committee is running"
	default:
		return "is scheduled near the end of the epoch"
	}
}

// Query names a proposal by its ID, or by a committee document.
type Query struct {
	ID       chain.Hash       `json:"id,omitzero"`
	Document *chain.Committee `json:"document,omitempty"`
}

// Details describe an active proposal to an operator who decides on it.
type Details struct {
	Proposal Proposal `json:"proposal"`
	// Successor is the current committee with this change alone.
	Successor *chain.Committee `json:"successor"`
	// UnsignedMembers have a new name or key that no announced record confirms. Only a file can have any.
	UnsignedMembers []string `json:"unsigned_members,omitempty"`
}

// Resolve returns the proposal of query, or a RejectionError that says why it cannot be approved.
func (s *Service) Resolve(query Query) (*Details, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.readPosition(); err != nil {
		return nil, err
	}
	entry := s.findAnnouncedEntry(query.ID)
	if query.Document != nil {
		var err error
		if entry, err = s.convertDocument(query.Document); err != nil {
			return nil, RejectionError{err}
		}
	}
	if entry == nil {
		return nil, newRejection("no member has announced proposal %s to this node: `oracle committee proposals` lists the IDs", query.ID)
	}
	if state := s.position.classify(entry); !state.IsActive() {
		return nil, newRejection("proposal %s is %s", entry.id, state)
	}
	successor, err := entry.Proposal.Change.apply(s.position.current)
	if err != nil {
		return nil, RejectionError{err}
	}
	details := &Details{Proposal: entry.Proposal, Successor: successor}
	details.Proposal.RecordSignatures = s.collectRecordSignatures(entry.id)
	details.UnsignedMembers = details.Proposal.listUnsignedMembers(s.position.current)
	if len(details.UnsignedMembers) > 0 && query.Document == nil {
		return nil, newRejection("proposal %s has no signed record of member %s, so its bls_public_key may be another holder's: "+
			"get that member.json, and propose the change with --add", entry.id, details.UnsignedMembers[0])
	}
	return details, nil
}

func (s *Service) convertDocument(document *chain.Committee) (_ *Entry, err error) {
	base := s.position.current
	if base.Hash() != document.PreviousHash {
		if base, err = s.options.Store.Committee(document.PreviousHash); err != nil {
			return nil, err
		}
	}
	change, err := NewChange(s.networkID, base, document)
	if err != nil {
		return nil, err
	}
	entry := &Entry{Proposal: Proposal{Change: *change}}
	return entry, entry.prepare(s.networkID)
}
