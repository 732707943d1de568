package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestFetchedDocumentMustHaveTheRequestedHash(t *testing.T) {
	network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
	approved := network.newSuccessor(t, chain.MaxRound)
	for _, approver := range network.replicas[1:] {
		approver.SetApprovals([]*chain.Committee{approved})
	}

	// Member 0 learns the hash from round 1, and gets no answer but those below.
	isRequested := false
	network.isDropped = func(_ int, message *wire.Message) bool {
		isRequested = isRequested || message.GetCommitteeRequest() != nil
		return message.GetCommitteeRequest() != nil
	}
	for step := 0; step < 1000 && !isRequested; step++ {
		network.runStep()
	}
	require.True(t, isRequested)

	deliverDocument := func(committee *chain.Committee) []*chain.Committee {
		network.replicas[0].Receive(
			network.now,
			network.keys[1],
			&wire.Message{Body: &wire.Message_Committee{Committee: committee.Encode()}},
		)
		return network.runStep()[0].Committees
	}
	require.Empty(t, deliverDocument(network.newSuccessor(t, chain.MaxRound-1)))
	require.Len(t, deliverDocument(approved), 1)
}
