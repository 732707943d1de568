package proposals

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// maxAncestorCount bounds the committees that are read to find a change's base. Hourly handovers reach it after 10 days.
const maxAncestorCount = 256

// State is the progress of a change.
type State string

// The states. An applied, stale or expired change never opens again.
const (
	// StateOpen is waiting for approvals, or for the round in which it can be scheduled.
	StateOpen State = "open"
	// StatePending is part of the pending committee.
	StatePending State = "pending"
	// StateApplied has all its effects in the current committee.
	StateApplied State = "applied"
	// StateStale has a subject that a handover has altered since its base.
	StateStale State = "stale"
	// StateExpired can no longer activate by its expiry round.
	StateExpired State = "expired"
	// StateUnverified has a base that is not among the committees that this node can trace from the current one.
	StateUnverified State = "unverified"
)

// IsActive reports whether the change is known to be able to take effect.
func (s State) IsActive() bool { return s == StateOpen || s == StatePending }

func (s State) isClosed() bool { return !s.IsActive() && s != StateUnverified }

// Store is the round store. It is called concurrently with the node's protocol loop.
type Store interface {
	LatestHeader() *chain.Header
	Committee(hash chain.Hash) (*chain.Committee, error)
}

// position is the state of the chain before its next round.
type position struct {
	genesis   *chain.Genesis
	nextRound uint64
	// pending is nil if no change is scheduled, or its document has not been fetched.
	pending    *chain.Committee
	hasPending bool
	*lineage
}

// lineage holds what the handovers up to the current committee have altered. It reads ancestors on demand.
type lineage struct {
	store   Store
	current *chain.Committee
	oldest  *chain.Committee
	// distances has the number of handovers from each ancestor to current.
	distances map[chain.Hash]int
	// alterations has, for each subject, the distance of the newest ancestor whose successor altered it.
	alterations map[string]int
	// isExhausted is true after a failed read, until the next round.
	isExhausted bool
}

func newLineage(store Store, current *chain.Committee) *lineage {
	return &lineage{store: store, current: current, oldest: current,
		distances: map[chain.Hash]int{current.Hash(): 0}, alterations: map[string]int{}}
}

// findDistance returns the number of handovers since base, or false if base is no known ancestor.
func (l *lineage) findDistance(base chain.Hash) (int, bool) {
	for {
		if distance, isKnown := l.distances[base]; isKnown {
			return distance, true
		}
		if l.isExhausted || len(l.distances) > maxAncestorCount || l.oldest.PreviousHash.IsZero() {
			return 0, false
		}
		parent, err := l.store.Committee(l.oldest.PreviousHash)
		if err != nil {
			l.isExhausted = true
			return 0, false
		}
		distance := len(l.distances)
		for _, subject := range listAlteredSubjects(parent, l.oldest) {
			if l.alterations[subject] == 0 {
				l.alterations[subject] = distance
			}
		}
		l.distances[parent.Hash()], l.oldest = distance, parent
	}
}

// listAlteredSubjects lists only the weight of a member that keeps its name and keys. So that handover makes other changes of
// its weight stale, but not its removal or the replacement of its key, which faulty members could otherwise delay.
func listAlteredSubjects(parent, successor *chain.Committee) (subjects []string) {
	change := compareCommittees(parent, successor)
	change.Members = slices.DeleteFunc(change.Members, func(member chain.Member) bool {
		index := parent.FindMember(member.PublicKey)
		if index < 0 {
			return false
		}
		subjects, member.Weight = append(subjects, formatWeightSubject(member.PublicKey)), parent.Members[index].Weight
		return member == parent.Members[index]
	})
	return append(subjects, change.listSubjects()...)
}

// classify requires a prepared entry.
func (p *position) classify(entry *Entry) State {
	change := &entry.Proposal.Change
	distance, isKnown := p.findDistance(change.BaseHash)
	if isKnown && entry.alteredAsOf != p.current.Hash() {
		entry.alteredAsOf = p.current.Hash()
		entry.isAltered = slices.ContainsFunc(entry.subjects, func(subject string) bool {
			return p.alterations[subject] != 0 && p.alterations[subject] <= distance
		})
	}
	isAltered := isKnown && entry.isAltered
	switch {
	case isAltered && change.isContainedIn(p.current):
		return StateApplied
	case isAltered:
		return StateStale
	case isKnown && p.pending != nil && change.isContainedIn(p.pending) && !change.isContainedIn(p.current):
		return StatePending
	case p.genesis.ActivationRound(p.nextRound) > change.ExpiryRound:
		return StateExpired
	case !isKnown:
		return StateUnverified
	}
	return StateOpen
}
