package proposals

import (
	"cmp"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// maxCombinationCount bounds the combined documents that a node computes and stores under one committee,
// however often faulty members change their announcements.
const maxCombinationCount = 128

// candidate is an active change that this node approves.
type candidate struct {
	*Entry
	// approvers are the members that have announced an approval, by index.
	approvers []bool
}

// planner derives the documents of one committee's reports. Every document consists of changes that this node approves.
//
// A quorum's approval of one change always schedules a document: each approver lists that change alone, after a bounded delay.
// The announcements of other members only select a combination that is tried during that delay.
type planner struct {
	current *chain.Committee
	// singles and combinations cache documents by change ID. An invalid successor is nil.
	singles, combinations map[chain.Hash]*chain.Committee
	// holdStartRounds has the round from which each change was withheld in favor of a combination.
	holdStartRounds map[chain.Hash]uint64
	// isConnected is Options.IsConnected.
	isConnected func(chain.MemberKey) bool
}

func newPlanner(current *chain.Committee) *planner {
	return &planner{current: current, singles: map[chain.Hash]*chain.Committee{}, combinations: map[chain.Hash]*chain.Committee{},
		holdStartRounds: map[chain.Hash]uint64{}}
}

// getHoldRounds returns how many published rounds it takes until a new approval has counted: those in progress, its own and a spare.
func getHoldRounds(genesis *chain.Genesis) uint64 { return uint64(genesis.WindowSize()) + 2 }

// isPairChangeDue reports whether round is among the last that can schedule a change for its epoch boundary. A pending committee
// is never replaced, so until then changes of pairs leave the boundary available to a change of members, and join that.
func isPairChangeDue(genesis *chain.Genesis, round uint64) bool {
	leadRounds := max(genesis.EpochRounds/10, 4*getHoldRounds(genesis))
	return genesis.ActivationRound(round+leadRounds) > genesis.ActivationRound(round)
}

// deriveDocuments returns at most len(candidates) + 1 successors of the current committee. It reorders candidates.
func (p *planner) deriveDocuments(at *position, candidates []candidate) (documents []*chain.Committee) {
	singles := make(map[chain.Hash]*chain.Committee, len(candidates))
	for _, c := range candidates {
		document, isCached := p.singles[c.id]
		if !isCached {
			document, _ = c.Proposal.Change.apply(p.current) // Other changes can have made the result invalid.
		}
		singles[c.id] = document
	}
	p.singles = singles
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return singles[c.id] == nil })
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), chain.CompareHashes(a.id, b.id))
	})

	isDue := isPairChangeDue(at.genesis, at.nextRound)
	var preferred *chain.Committee
	var isMemberChangePreferred bool
	if !at.hasPending {
		if change, document := p.combine(candidates); document != nil && (isDue || change.altersMembers()) {
			preferred, documents, isMemberChangePreferred = document, append(documents, document), change.altersMembers()
		}
	}
	for _, c := range candidates {
		document := singles[c.id]
		if !isDue && !c.Proposal.Change.altersMembers() {
			continue
		}
		// Faulty members can complete a quorum in their reports alone, so a change of pairs yields to one of members without it.
		canDisplace := p.isQuorum(c.approvers) || isMemberChangePreferred && !c.Proposal.Change.altersMembers()
		// The delay also runs while c is preferred alone. Otherwise faulty members could start it at one member after another.
		isHeld := preferred != nil && canDisplace && p.hold(at, c)
		if !isHeld && document != preferred {
			documents = append(documents, document)
		}
	}
	return documents
}

// getRank is 1 for a change of members and 2 for one of pairs.
func getRank(c candidate) uint64 {
	if c.Proposal.Change.altersMembers() {
		return 1
	}
	return 2
}

// hold reports whether c is still withheld, since the header would schedule the lowest hash instead of the combination.
// A change of members is released first. No announcement restarts the delay.
func (p *planner) hold(at *position, c candidate) bool {
	if _, isStarted := p.holdStartRounds[c.id]; !isStarted {
		p.holdStartRounds[c.id] = at.nextRound
	}
	return at.nextRound < p.holdStartRounds[c.id]+getRank(c)*getHoldRounds(at.genesis)
}

// combine takes each candidate in order if one quorum approves it and all that were taken before, and the result is valid
// and can take over. Members of that quorum that have the same announcements and connections get the same document.
// It is nil if no candidate qualifies.
func (p *planner) combine(candidates []candidate) (change *Change, document *chain.Committee) {
	approvers := slices.Repeat([]bool{true}, len(p.current.Members))
	for _, c := range candidates {
		common := slices.Clone(approvers)
		for index := range common {
			common[index] = common[index] && c.approvers[index]
		}
		if !p.isQuorum(common) {
			continue
		}
		merged, combined := &c.Proposal.Change, p.singles[c.id]
		if change != nil {
			var isDisjoint bool
			if merged, isDisjoint = mergeChanges(change, merged); !isDisjoint {
				continue
			}
			combined = p.buildCombination(merged)
		}
		if combined != nil && p.hasConnectedQuorum(combined) {
			change, document, approvers = merged, combined, common
		}
	}
	return change, document
}

// hasConnectedQuorum reports whether the current members and the connected new ones are a quorum of document.
// No report approves a document without a running quorum, so a join that waits for its nodes would block the whole combination.
func (p *planner) hasConnectedQuorum(document *chain.Committee) bool {
	var weight uint64
	for _, member := range document.Members {
		if p.isConnected == nil || p.current.FindMember(member.PublicKey) >= 0 || p.isConnected(member.PublicKey) {
			weight += member.Weight
		}
	}
	return document.IsQuorum(weight)
}

// buildCombination returns nil if the successor is invalid, or the cache is full.
func (p *planner) buildCombination(change *Change) *chain.Committee {
	id := change.ComputeID()
	if _, isCached := p.combinations[id]; !isCached && len(p.combinations) < maxCombinationCount {
		p.combinations[id], _ = change.apply(p.current)
	}
	return p.combinations[id]
}

func (p *planner) isQuorum(approvers []bool) bool {
	var weight uint64
	for index, isApprover := range approvers {
		if isApprover {
			weight += p.current.Members[index].Weight
		}
	}
	return p.current.IsQuorum(weight)
}
