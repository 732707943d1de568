package consensus_test

import "slices"

// This file plays progress as a game, from every node of the safety search. From there on, leaders are honest and
// honest messages are timely. The faulty members withhold their votes, and show any certificate to any member at any moment.
//
// The policy around the real Instance is a model, which packages pacemaker and broadcast must keep to:
//   - A leader knows each notarization that an honest member held at its last vote or refusal.
//   - It proposes the block of its highest notarization, or else one that contains every honest frozen set.
//   - That notarization, and the certificate that started the view, arrive before the proposal.
//   - A member nullifies a view only after it has tried to vote for the proposal.

// failedViewLimit is the promise: the faulty members can fail this many views in a row, and no more.
const failedViewLimit = 2

// proposal is what the leader sends. notarizationView is that of its highest notarization, or none.
type proposal struct{ notarizationView, block int }

type timelyStepKey struct {
	asynchronousStepKey
	proposal
}

// timelyStep is what the faulty members can make of one member in a timely view.
type timelyStep struct {
	voted, refused memberOutcome
	// canRefuseFinalize is true if the member can vote for the proposal, get its notarization, and still cast no finalize.
	canRefuseFinalize bool
}

// playTimelyView tries every way to fail the view of n, after failedCount failed ones.
func (e *explorer) playTimelyView(n node, failedCount int) {
	e.maxFailedViewCount = max(e.maxFailedViewCount, failedCount)
	if failedCount > failedViewLimit {
		e.reportViolation("progress: %d views with honest leaders fail in a row", failedCount)
	}

	key := e.canonicalizeNode(n)
	playedCount, isPlayed := e.playedCounts[key]
	if isPlayed && playedCount >= failedCount || e.violation != "" {
		return
	}
	e.playedCounts[key] = failedCount

	for _, p := range e.listProposals(n) {
		e.pushTrace("view %d is timely: the leader has the notarization of view %d, and proposes %s",
			n.view, p.notarizationView, e.blockNames[p.block])
		e.playProposal(n, p, failedCount)
		e.popTrace()
	}
}

// listProposals returns what an honest leader can propose, for each notarization that can be its highest.
func (e *explorer) listProposals(n node) (proposals []proposal) {
	// Without the previous view's nullification, the leader has entered by that view's notarization.
	isNullified := n.certificates[n.view-1].isNullified
	for view, existing := range n.certificates[:n.view] {
		if existing.isNotarized && (isNullified || view == n.view-1) {
			proposals = append(proposals, proposal{notarizationView: view, block: int(existing.block)})
		}
	}

	allMembers := e.selectMembers(func(int) bool { return true })
	for block := range e.blocks {
		if isNullified && e.findIncludedMembers(n, block) == allMembers {
			proposals = append(proposals, proposal{notarizationView: none, block: block})
		}
	}
	return proposals
}

// playProposal continues the game from each set of voters with which the honest members alone do not finalize p.
func (e *explorer) playProposal(n node, p proposal, failedCount int) {
	steps := make([]*timelyStep, len(e.honestWeights))
	for member := range steps {
		steps[member] = e.computeTimelyStep(n, member, p)
	}
	reliableFinalizers := e.selectMembers(func(member int) bool { return !steps[member].canRefuseFinalize })

	for voters := range memberMask(1) << len(steps) {
		if e.committee.IsQuorum(e.sumWeights(voters & reliableFinalizers)) {
			continue
		}

		outcomes := make([]memberOutcome, len(steps))
		for member, step := range steps {
			outcomes[member] = step.refused
			if voters.has(member) {
				outcomes[member] = step.voted
			}
		}
		failed := n
		if e.isCertifiable(voters) {
			failed.certificates[n.view] = viewCertificates{isNotarized: true, block: int8(p.block)}
		}

		e.pushTrace("view %d: %v notarize", n.view, voters)
		e.visitSuccessors(failed, outcomes, func(successor node) {
			// Every honest member can nullify, so a view ends with some certificate.
			if successor.certificates[n.view] != (viewCertificates{}) {
				e.playTimelyView(successor, failedCount+1)
			}
		})
		e.popTrace()
	}
}

func (e *explorer) computeTimelyStep(n node, member int, p proposal) *timelyStep {
	key := timelyStepKey{asynchronousStepKey{set: n.sets[member], view: n.view, certificates: n.certificates}, p}
	if step := e.timelySteps[key]; step != nil {
		return step
	}

	set := e.sets[key.set]
	a := e.automata[set.frozen]
	states := a.selectStates(set.states, func(state *memberState) bool { return int(state.notarizationView) <= p.notarizationView })
	if p.notarizationView != none {
		states = e.applyAfterDeliveries(a, states, n.certificates, getNotarizationAction(p.notarizationView, p.block))
	}
	if p.notarizationView != n.view-1 {
		states = e.applyAfterDeliveries(a, states, n.certificates, getNullificationAction(n.view-1))
	}
	states = e.applyAfterDeliveries(a, states, n.certificates, actionAdvance, actionNotarize+action(p.block))

	voted := a.selectStates(states, func(state *memberState) bool { return int(state.notarizeView) == n.view })
	refused := a.selectStates(states, func(state *memberState) bool { return int(state.notarizeView) != n.view })
	notarized := e.applyAfterDeliveries(a, voted, n.certificates, getNotarizationAction(n.view, p.block), actionAdvance)
	unfinalized := a.selectStates(notarized, func(state *memberState) bool {
		return state.finalizeMask&getFinalizeBit(n.view, p.block) == 0
	})

	step := &timelyStep{
		voted:             e.computeTimelyOutcome(n, set.frozen, voted),
		refused:           e.computeTimelyOutcome(n, set.frozen, refused),
		canRefuseFinalize: len(unfinalized) > 0,
	}
	e.timelySteps[key] = step
	return step
}

// computeTimelyOutcome lets states, which have seen the proposal, time out or not.
func (e *explorer) computeTimelyOutcome(n node, frozen int, states []stateID) memberOutcome {
	nullified := e.applyAfterDeliveries(e.automata[frozen], states, n.certificates, actionAdvance, actionNullify)
	return memberOutcome{allStates: e.internSet(frozen, slices.Concat(states, nullified)), nullifiedStates: e.internSet(frozen, nullified)}
}

// applyAfterDeliveries lets the faulty members deliver any of certificates, and then applies actions. It
// leaves out the states with a decision, because such a member informs the others, which ends the game.
func (e *explorer) applyAfterDeliveries(a *automaton, seeds []stateID, certificates certificateSet, actions ...action) []stateID {
	states, _ := e.computeClosure(a, seeds, certificates, none)
	for index := range states {
		for _, next := range actions {
			states[index] = a.getSuccessor(states[index], next)
		}
	}
	return a.selectStates(states, func(state *memberState) bool { return state.decidedBlock == none })
}
