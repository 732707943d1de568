package consensus_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
)

// The explorer searches all executions of the real Instance up to a view. The faulty members sign anything, assemble
// every certificate that the honest votes allow, and deliver it to any member at any later time or never.
//
// Two reductions lose no execution:
//   - A notarize or nullify vote of view v depends only on certificates of earlier views, so the search goes view by view.
//   - Members interact only through certificates. A node therefore holds the certificates that exist and, for each honest
//     member, the set of its states that agree with the signatures attributed to it. It stands for the product of those sets.
//
// This file has what the safety search and the progress game share.

const maxHonestCount = 5

// memberMask has one bit per honest member.
type memberMask uint8

func (m memberMask) has(member int) bool { return m>>member&1 != 0 }

func (m memberMask) String() string { return fmt.Sprint(slices.Collect(chain.Bitmap{byte(m)}.All())) }

// viewCertificates are those that the faulty members can assemble for one view.
type viewCertificates struct {
	isNotarized, isNullified bool
	block                    int8
}

type certificateSet [maxViewCount]viewCertificates

// setID is an index in explorer.sets.
type setID int32

const emptySet setID = 0

// stateSet holds states of the automaton for the frozen block.
type stateSet struct {
	frozen int
	states []stateID
}

// node is the start of a view.
type node struct {
	view         int
	certificates certificateSet
	// sets is indexed by honest member.
	sets [maxHonestCount]setID
}

// explorer runs one search.
type explorer struct {
	search
	committee *chain.Committee
	blocks    []*pool.Block
	// signerMasks are the minimal sets of honest members that are a quorum with the faulty ones.
	signerMasks []memberMask
	// automata is indexed by the frozen block.
	automata []*automaton

	sets   []stateSet
	setIDs map[string]setID
	// marks is indexed by stateID, and equals generation for the states of the current closure.
	marks      []uint32
	generation uint32

	asynchronousSteps map[asynchronousStepKey]*asynchronousStep
	visited           map[node]bool
	timelySteps       map[timelyStepKey]*timelyStep
	// playedCounts has the highest number of failed views after which the game has reached a node.
	playedCounts       map[node]int
	maxFailedViewCount int

	trace []string
	// violation is the first one, with its trace. It ends the search.
	violation string
}

func newExplorer(s search, committee *chain.Committee) *explorer {
	e := &explorer{
		search:            s,
		committee:         committee,
		blocks:            buildBlocks(s.blockNames),
		sets:              []stateSet{emptySet: {}},
		setIDs:            map[string]setID{},
		asynchronousSteps: map[asynchronousStepKey]*asynchronousStep{},
		visited:           map[node]bool{},
		timelySteps:       map[timelyStepKey]*timelyStep{},
		playedCounts:      map[node]int{},
	}
	for _, frozen := range e.blocks {
		config := &memberConfig{committee: committee, blocks: e.blocks, frozen: frozen, versions: s.versions}
		e.automata = append(e.automata, newAutomaton(config))
	}
	for mask := range memberMask(1) << len(e.honestWeights) {
		hasSubset := slices.ContainsFunc(e.signerMasks, func(smaller memberMask) bool { return smaller&mask == smaller })
		if e.isCertifiable(mask) && !hasSubset {
			e.signerMasks = append(e.signerMasks, mask)
		}
	}
	return e
}

// exploreFrozenSets searches from every assignment of a frozen block to the honest members from index member on.
func (e *explorer) exploreFrozenSets(root node, member int) {
	if member == len(e.honestWeights) {
		e.exploreNode(root)
		return
	}
	for frozen, name := range e.blockNames {
		root.sets[member] = e.internSet(frozen, []stateID{initialState})
		e.pushTrace("member %d freezes %s", member, name)
		e.exploreFrozenSets(root, member+1)
		e.popTrace()
	}
}

func (e *explorer) sumWeights(mask memberMask) (weight uint64) {
	for member, memberWeight := range e.honestWeights {
		if mask.has(member) {
			weight += memberWeight
		}
	}
	return weight
}

// isCertifiable reports whether the honest members in mask are a quorum with the faulty ones.
func (e *explorer) isCertifiable(mask memberMask) bool {
	return e.committee.IsQuorum(e.sumWeights(mask) + e.faultyWeight)
}

func (e *explorer) selectMembers(isSelected func(member int) bool) (mask memberMask) {
	for member := range e.honestWeights {
		if isSelected(member) {
			mask |= 1 << member
		}
	}
	return mask
}

// findIncludedMembers returns the honest members whose frozen sets block contains.
func (e *explorer) findIncludedMembers(n node, block int) memberMask {
	return e.selectMembers(func(member int) bool {
		frozen := e.blocks[e.sets[n.sets[member]].frozen]
		return e.blocks[block].Members.Contains(frozen.Members)
	})
}

// isReachable reports whether each honest member has a state that agrees with its signatures in n.
func (e *explorer) isReachable(n node) bool {
	return !slices.Contains(n.sets[:len(e.honestWeights)], emptySet)
}

// canonicalizeNode orders the sets of members with equal weights, which are interchangeable.
func (e *explorer) canonicalizeNode(n node) node {
	for first, weight := range e.honestWeights {
		for second := first + 1; second < len(e.honestWeights); second++ {
			if e.honestWeights[second] == weight && n.sets[first] > n.sets[second] {
				n.sets[first], n.sets[second] = n.sets[second], n.sets[first]
			}
		}
	}
	return n
}

func (e *explorer) internSet(frozen int, states []stateID) setID {
	if len(states) == 0 {
		return emptySet
	}
	states = slices.Compact(slices.Sorted(slices.Values(states)))
	key := []byte{byte(frozen)}
	for _, state := range states {
		key = binary.AppendUvarint(key, uint64(state))
	}

	if e.setIDs[string(key)] == emptySet {
		e.setIDs[string(key)] = setID(len(e.sets))
		e.sets = append(e.sets, stateSet{frozen: frozen, states: slices.Clone(states)})
	}
	return e.setIDs[string(key)]
}

// listUnpromptedActions returns what can happen to a member at any time: a step, a change of version, or one of certificates.
func (e *explorer) listUnpromptedActions(certificates certificateSet) []action {
	actions := []action{actionAdvance}
	if len(e.versions) > 1 {
		actions = append(actions, actionRestart)
	}
	for view, existing := range certificates {
		if existing.isNotarized {
			actions = append(actions, getNotarizationAction(view, int(existing.block)))
		}
		if existing.isNullified {
			actions = append(actions, getNullificationAction(view))
		}
	}
	return actions
}

// computeClosure returns the states that a reaches from seeds with certificates. A member in votingView
// may also cast any vote that its rules allow, and voted lists the states right after such a vote.
func (e *explorer) computeClosure(a *automaton, seeds []stateID, certificates certificateSet, votingView int) (closure, voted []stateID) {
	e.generation++
	for _, state := range seeds {
		closure = e.appendUnmarked(closure, state)
	}

	actions := e.listUnpromptedActions(certificates)
	for index := 0; index < len(closure); index++ {
		state := closure[index]
		for _, next := range actions {
			closure = e.appendUnmarked(closure, a.getSuccessor(state, next))
		}
		if int(a.states[state].view) != votingView {
			continue
		}
		for vote := actionNullify; vote < actionNotarize+action(len(e.blocks)); vote++ {
			successor := a.getSuccessor(state, vote)
			if successor != state {
				closure = e.appendUnmarked(closure, successor)
				voted = append(voted, successor)
			}
		}
	}

	if a.violation != "" {
		e.reportViolation("%s", a.violation)
	}
	return closure, voted
}

func (e *explorer) appendUnmarked(closure []stateID, state stateID) []stateID {
	if int(state) >= len(e.marks) {
		e.marks = append(e.marks, make([]uint32, int(state)+1)...)
	}
	if e.marks[state] == e.generation {
		return closure
	}
	e.marks[state] = e.generation
	return append(closure, state)
}

func (a *automaton) selectStates(states []stateID, isSelected func(*memberState) bool) []stateID {
	return slices.DeleteFunc(slices.Clone(states), func(state stateID) bool { return !isSelected(a.states[state]) })
}

func (e *explorer) pushTrace(format string, arguments ...any) {
	e.trace = append(e.trace, fmt.Sprintf(format, arguments...))
}

func (e *explorer) popTrace() { e.trace = e.trace[:len(e.trace)-1] }

func (e *explorer) reportViolation(format string, arguments ...any) {
	if e.violation == "" {
		e.violation = fmt.Sprintf(format, arguments...) + "\n  " + strings.Join(e.trace, "\n  ")
	}
}

// memberOutcome holds a member's states at the end of a view, for one choice of its notarize vote.
type memberOutcome struct {
	// allStates may have cast nullify or not. nullifiedStates have.
	allStates, nullifiedStates setID
}

// visitSuccessors calls visit for the next view: without a nullification, and with one of each set of signers.
// n has the view's notarization, and outcomes is indexed by honest member.
func (e *explorer) visitSuccessors(n node, outcomes []memberOutcome, visit func(node)) {
	for _, nullifiers := range append([]memberMask{0}, e.signerMasks...) {
		successor := n
		successor.view++
		successor.certificates[n.view].isNullified = nullifiers != 0
		for member, outcome := range outcomes {
			successor.sets[member] = outcome.allStates
			if nullifiers.has(member) {
				successor.sets[member] = outcome.nullifiedStates
			}
		}

		if e.isReachable(successor) {
			e.pushTrace("view %d: %v nullify", n.view, nullifiers)
			visit(successor)
			e.popTrace()
		}
	}
}
