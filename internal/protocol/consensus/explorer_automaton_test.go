package consensus_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// This file turns a member into a memoized automaton. It contains no voting rule.

const (
	maxBlockCount = consensus.MaxKeyedBlockCount
	maxViewCount  = 8
	// none stands for the block or the view of a vote or certificate that does not exist.
	none = -1
)

func getBlockHash(block int) chain.Hash { return chain.Hash{byte(block + 1)} }
func getBlockIndex(hash chain.Hash) int { return int(hash[0]) - 1 }

// action is one call of a member. The values below actionAdvance deliver a certificate.
type action uint8

const (
	certificatesPerView        = maxBlockCount + 1
	actionAdvance       action = maxViewCount * certificatesPerView
	actionRestart              = actionAdvance + 1
	actionNullify              = actionRestart + 1
	// actionNotarize plus a block index votes for that block.
	actionNotarize = actionNullify + 1
	actionCount    = actionNotarize + maxBlockCount
)

func getNotarizationAction(view, block int) action { return action(view*certificatesPerView + block) }
func getNullificationAction(view int) action       { return getNotarizationAction(view, maxBlockCount) }

// stateID is an index in automaton.states.
type stateID int32

const (
	initialState stateID = 0
	// unknownState marks a transition that has not been computed.
	unknownState stateID = -1
)

// memberState summarizes the member that results from action in the state parent.
type memberState struct {
	parent stateID
	action action
	view   int8
	// notarizationView is that of the highest notarization.
	notarizationView int8
	// decidedBlock is set by fast finality.
	decidedBlock int8
	// These describe the last votes of their kinds.
	notarizeView, notarizeBlock, nullifyView int8
	// finalizeMask has getFinalizeBit of each finalize vote.
	finalizeMask uint32
	successors   [actionCount]stateID
}

func getFinalizeBit(view, block int) uint32 { return 1 << (view*maxBlockCount + block) }

// automaton is the part of an honest member's state graph that has been visited.
type automaton struct {
	config *memberConfig
	// certificates is indexed by action.
	certificates []*wire.Certificate
	states       []*memberState
	stateIDs     map[string]stateID
	// cached is a member in cachedState. Most actions change nothing, so it saves most replays.
	cached      *member
	cachedState stateID
	// violation describes an equivocation, or a log that restores another state.
	violation string
}

func newAutomaton(config *memberConfig) *automaton {
	a := &automaton{config: config, stateIDs: map[string]stateID{}, cached: newMember(config)}

	signers := chain.NewBitmap(len(config.committee.Members))
	for index := range config.committee.Members {
		signers.Set(index)
	}
	for view := range uint32(maxViewCount) {
		for block := range maxBlockCount {
			notarization := &chain.Certificate{Kind: chain.Notarize, View: view, Signers: signers}
			a.certificates = append(a.certificates, wire.NewCertificate(notarization, getBlockHash(block)))
		}
		nullification := &chain.Certificate{Kind: chain.Nullify, View: view, Signers: signers}
		a.certificates = append(a.certificates, wire.NewCertificate(nullification, chain.Hash{}))
	}

	a.internState(a.cached, unknownState, 0)
	return a
}

func (a *automaton) getSuccessor(state stateID, next action) stateID {
	if successor := a.states[state].successors[next]; successor != unknownState {
		return successor
	}
	if a.cachedState != state {
		a.cached = a.replayState(state)
	}

	a.applyAction(a.cached, next)
	a.checkEquivocation(a.cached.votes)
	a.cachedState = a.internState(a.cached, state, next)
	a.states[state].successors[next] = a.cachedState
	return a.cachedState
}

func (a *automaton) replayState(state stateID) *member {
	if state == initialState {
		return newMember(a.config)
	}
	m := a.replayState(a.states[state].parent)
	a.applyAction(m, a.states[state].action)
	return m
}

func (a *automaton) applyAction(m *member, next action) {
	switch {
	case next < actionAdvance:
		m.ReceiveCertificate(0, a.certificates[next])
	case next == actionAdvance:
		m.Advance()
	case next == actionRestart:
		m.restartOnNextVersion()
	case next == actionNullify:
		m.Nullify()
	default:
		m.Notarize(getBlockHash(int(next - actionNotarize)))
	}
}

// internState returns the identifier of m's state, which is new unless an equivalent one is known.
func (a *automaton) internState(m *member, parent stateID, last action) stateID {
	state := summarizeMember(m)
	key := []byte{byte(m.versionIndex), byte(state.decidedBlock), byte(state.notarizeBlock)}
	key = binary.BigEndian.AppendUint32(key, state.finalizeMask)
	key = m.AppendStateKey(key)
	// The log can hold more than the running version keeps of it.
	for index, v := range a.config.versions {
		if index != m.versionIndex {
			key = m.replayLog(v).AppendStateKey(key)
		}
	}
	if id, isKnown := a.stateIDs[string(key)]; isKnown {
		return id
	}

	a.checkRestart(m)
	added := state
	added.parent = parent
	added.action = last
	for index := range added.successors {
		added.successors[index] = unknownState
	}

	id := stateID(len(a.states))
	a.stateIDs[string(key)] = id
	a.states = append(a.states, &added)
	return id
}

func summarizeMember(m *member) memberState {
	state := memberState{
		view: int8(m.View()), notarizationView: none, decidedBlock: none, notarizeView: none, notarizeBlock: none, nullifyView: none,
	}
	notarization, decision := m.getCertificates()
	if notarization != nil {
		state.notarizationView = int8(notarization.View)
	}
	if decision != nil {
		state.decidedBlock = int8(getBlockIndex(decision.BlockHash))
	}

	for _, vote := range m.votes {
		switch vote.Kind {
		case chain.Notarize:
			state.notarizeView = int8(vote.View)
			state.notarizeBlock = int8(getBlockIndex(vote.BlockHash))
		case chain.Nullify:
			state.nullifyView = int8(vote.View)
		case chain.Finalize:
			state.finalizeMask |= getFinalizeBit(int(vote.View), getBlockIndex(vote.BlockHash))
		}
	}
	return state
}

func (a *automaton) checkEquivocation(votes []chain.Vote) {
	if len(votes) == 0 {
		return
	}
	last := votes[len(votes)-1]
	if index := slices.IndexFunc(votes, last.ConflictsWith); index >= 0 {
		a.violation = fmt.Sprintf("equivocation: an honest member casts %v and %v in view %d", votes[index].Kind, last.Kind, last.View)
	}
}

// checkRestart requires that the log restores the state. A restart on the same version is then no action of its own: with
// the unsynced certificates lost, it is a return to an earlier state with the same votes, which the search covers.
func (a *automaton) checkRestart(m *member) {
	key := m.AppendStateKey(nil)
	restoredKey := m.replayLog(a.config.versions[m.versionIndex]).AppendStateKey(nil)
	if !bytes.Equal(key, restoredKey) {
		a.violation = fmt.Sprintf("restart: the log of state %x restores state %x", key, restoredKey)
	}
}
