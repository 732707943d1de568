package consensus_test

import (
	"slices"

	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
)

// This file searches the views in which messages have any delay and any block may be proposed.

type asynchronousStepKey struct {
	set          setID
	view         int
	certificates certificateSet
}

// asynchronousStep is all that one member can do in a view.
type asynchronousStep struct {
	reachesView bool
	// unconstrained covers all its states, and notarizing, by block, those that have cast notarize for that block in the view.
	unconstrained memberOptions
	notarizing    [maxBlockCount]memberOptions
}

// memberOptions summarizes some states of a member. Each bit of a mask is set by one of them.
type memberOptions struct {
	memberOutcome
	isPossible   bool
	finalizeMask uint32
	// decidedMask has one bit per block that is decided by fast finality.
	decidedMask uint8
}

func (e *explorer) computeAsynchronousStep(n node, member int) *asynchronousStep {
	key := asynchronousStepKey{set: n.sets[member], view: n.view, certificates: n.certificates}
	if step := e.asynchronousSteps[key]; step != nil {
		return step
	}

	set := e.sets[key.set]
	a := e.automata[set.frozen]
	closure, voted := e.computeClosure(a, set.states, n.certificates, n.view)

	// The next view needs only the states at the start and right after a vote. Its own closure finds the others again.
	step := &asynchronousStep{unconstrained: e.summarizeOptions(n.view, set.frozen, closure, slices.Concat(set.states, voted))}
	step.reachesView = slices.ContainsFunc(closure, func(state stateID) bool { return int(a.states[state].view) >= n.view })
	for block := range e.blocks {
		hasNotarized := func(state *memberState) bool {
			return int(state.notarizeView) == n.view && int(state.notarizeBlock) == block
		}
		seeds := a.selectStates(voted, hasNotarized)
		step.notarizing[block] = e.summarizeOptions(n.view, set.frozen, a.selectStates(closure, hasNotarized), seeds)
	}
	e.asynchronousSteps[key] = step
	return step
}

func (e *explorer) summarizeOptions(view, frozen int, closure, seeds []stateID) memberOptions {
	a := e.automata[frozen]
	options := memberOptions{isPossible: len(closure) > 0}
	for _, id := range closure {
		state := a.states[id]
		options.finalizeMask |= state.finalizeMask
		if state.decidedBlock != none {
			options.decidedMask |= 1 << state.decidedBlock
		}
	}

	if e.hasSuccessors(view) {
		nullified := a.selectStates(seeds, func(state *memberState) bool { return int(state.nullifyView) == view })
		options.allStates = e.internSet(frozen, seeds)
		options.nullifiedStates = e.internSet(frozen, nullified)
	}
	return options
}

// hasSuccessors reports whether the search or the game needs the nodes that follow view.
func (e *explorer) hasSuccessors(view int) bool { return view < e.lastView || e.playsGame }

func (e *explorer) exploreNode(n node) {
	key := e.canonicalizeNode(n)
	if e.visited[key] || e.violation != "" {
		return
	}
	e.visited[key] = true

	if e.playsGame && n.view >= pacemaker.FirstLedView {
		e.playTimelyView(n, 0)
	}
	if n.view > e.lastView {
		return
	}

	steps := make([]*asynchronousStep, len(e.honestWeights))
	for member := range steps {
		steps[member] = e.computeAsynchronousStep(n, member)
	}
	if !slices.ContainsFunc(steps, func(step *asynchronousStep) bool { return step.reachesView }) {
		return
	}

	e.expandNode(n, steps, none, 0)
	for block := range e.blocks {
		for _, notarizers := range e.signerMasks {
			e.expandNode(n, steps, block, notarizers)
		}
	}
}

// expandNode visits the successors in which the honest notarizers sign a notarization of block, unless that is none.
func (e *explorer) expandNode(n node, steps []*asynchronousStep, block int, notarizers memberMask) {
	options := make([]memberOptions, len(steps))
	outcomes := make([]memberOutcome, len(steps))
	for member, step := range steps {
		options[member] = step.unconstrained
		if notarizers.has(member) {
			options[member] = step.notarizing[block]
		}
		if !options[member].isPossible {
			return
		}
		outcomes[member] = options[member].memberOutcome
	}

	if block != none {
		n.certificates[n.view] = viewCertificates{isNotarized: true, block: int8(block)}
		e.pushTrace("view %d: %v notarize %s", n.view, notarizers, e.blockNames[block])
		defer e.popTrace()
		e.checkInclusion(n, block)
	}
	for view := range n.view {
		e.checkAgreement(n, view, options)
	}
	if e.hasSuccessors(n.view) {
		e.visitSuccessors(n, outcomes, e.exploreNode)
	}
}

// checkInclusion requires that a notarized block contains the frozen sets of enough honest members for a certificate.
func (e *explorer) checkInclusion(n node, block int) {
	if included := e.findIncludedMembers(n, block); !e.isCertifiable(included) {
		e.reportViolation("inclusion: %s is notarized, and contains only the frozen sets of %v", e.blockNames[block], included)
	}
}

// checkAgreement requires that no other block is notarized after a decision in view. That implies agreement, because
// each decision needs a notarization.
func (e *explorer) checkAgreement(n node, view int, options []memberOptions) {
	decided := n.certificates[view]
	isReplaced := slices.ContainsFunc(n.certificates[view+1:], func(later viewCertificates) bool {
		return later.isNotarized && later.block != decided.block
	})
	if !decided.isNotarized || !isReplaced {
		return
	}

	name := e.blockNames[decided.block]
	deciders := e.selectMembers(func(member int) bool { return options[member].decidedMask>>decided.block&1 != 0 })
	if view == 0 && deciders != 0 {
		e.reportViolation("fast finality: %v decide %s in view 0, and another block is notarized later", deciders, name)
	}

	finalizeBit := getFinalizeBit(view, int(decided.block))
	finalizers := e.selectMembers(func(member int) bool { return options[member].finalizeMask&finalizeBit != 0 })
	if e.isCertifiable(finalizers) {
		e.reportViolation("agreement: %v finalize %s in view %d, and another block is notarized later", finalizers, name, view)
	}
}
