package node

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestConflictUnderAnotherCommitteeIsTracedToAProvableFork(t *testing.T) {
	f := newFixture(t)
	branch := *f.builder
	first, _ := branch.Extend(chaintest.Options{Approve: branch.NewCommittee(1, 4, chaintest.NewPairs(3))})
	rounds := []*chain.Round{first}
	for range 12 {
		round, _ := branch.Extend(chaintest.Options{})
		rounds = append(rounds, round)
	}
	f.start()
	f.publishRounds(12)

	var request *wire.Message
	for round := rounds[12]; ; {
		f.sendToNode(newRoundResponse(request, round))
		if round.Header.CommitteeHash == first.Header.CommitteeHash {
			require.NotNil(t, request, "the first response must prove nothing")
			break
		}
		request = receiveFrom(t, f.peer.received)
		round = rounds[request.GetHeight()/2-1]
	}
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"fork_round"`)
}

func TestLongerBranchComparesTheTipOfALaggingMember(t *testing.T) {
	f := newFixture(t)
	branch := *f.builder
	other, _ := branch.Extend(chaintest.Options{Round: 2})
	f.start()
	f.publishRounds(12)

	status := &wire.Status{TipRound: other.Header.Round}
	f.sendToNode(&wire.Message{Height: other.Header.Height + 1, Body: &wire.Message_Status{Status: status}})
	request := receiveFrom(t, f.peer.received)
	require.Equal(t, other.Header.Height, request.GetHeight())
	f.sendToNode(newRoundResponse(request, other))
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"fork_round"`)
}
