package consensus

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// MaxKeyedBlockCount bounds the first byte of the block hashes that AppendStateKey tells apart. That byte is never 0.
const MaxKeyedBlockCount = 4

// AppendStateKey encodes the state that the voting rules read, except the decision. The explorer merges states with equal keys.
func (i *Instance) AppendStateKey(key []byte) []byte {
	key = append(key, byte(i.view), byte(i.lastNotarizeView))
	if i.isClosed {
		key = append(key, 'c')
	}
	for _, certificate := range [...]*Certificate{i.notarization, i.firstNotarization} {
		key = append(key, '|')
		if certificate != nil {
			key = append(key, byte(certificate.View), certificate.BlockHash[0])
		}
	}
	for block := range byte(MaxKeyedBlockCount) {
		key = append(key, '|')
		if view, isNotarized := i.notarizedViews[chain.Hash{block + 1}]; isNotarized {
			key = append(key, byte(view))
		}
	}

	key = append(key, '|')
	if i.lock != nil {
		key = append(key, i.lock.blockHash[0])
		for _, view := range i.lock.views {
			key = append(key, byte(view))
		}
	}

	key = append(key, '|')
	for view := i.getFirstView(); view <= i.view; view++ {
		key = append(key, i.encodeViewFlags(view))
	}
	return key
}

func (i *Instance) encodeViewFlags(view uint32) (flags byte) {
	for bit, isSet := range [...]bool{
		i.HasVoted(view, chain.Notarize), i.HasVoted(view, chain.Nullify), i.HasVoted(view, chain.Finalize), i.IsNullified(view),
	} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// A field that AppendStateKey lacks would make the explorer merge different states, and miss executions.
func TestStateKeyCoversEveryField(t *testing.T) {
	keyed := []string{
		"view", "views", "notarization", "firstNotarization", "notarizedViews", "lock", "lastNotarizeView", "isClosed",
		"blockHash", "views", // lock
		"certificates", "ownVotes", // viewState
	}
	// These are constant, empty between the explorer's actions, or read only by policy. The explorer keys decision itself.
	unkeyed := []string{
		"config", "frozen", "pairingBudget", "receivedCertificates", "quorums", "decision", "closure",
		"tallies", "voters", "votedWeight", // viewState
	}

	var names []string
	for _, structure := range []reflect.Type{reflect.TypeFor[Instance](), reflect.TypeFor[lock](), reflect.TypeFor[viewState]()} {
		for _, field := range reflect.VisibleFields(structure) {
			names = append(names, field.Name)
		}
	}
	require.ElementsMatch(t, append(keyed, unkeyed...), names)
}
