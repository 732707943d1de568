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

	for round, isRepair := rounds[12], false; ; isRepair = true {
		response := &wire.SyncResponse{IsRepair: isRepair, Rounds: []*wire.SyncedRound{{Round: round.Encode()}}}
		f.sendToNode(&wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: response}})
		if round.Header.CommitteeHash == first.Header.CommitteeHash {
			require.True(t, isRepair, "the first response must prove nothing")
			break
		}
		round = rounds[receiveFrom(t, f.peer.received).GetHeight()/2-1]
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
	require.Equal(t, other.Header.Height, receiveFrom(t, f.peer.received).GetHeight())
	response := &wire.SyncResponse{IsRepair: true, Rounds: []*wire.SyncedRound{{Round: other.Encode()}}}
	f.sendToNode(&wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: response}})
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, `"fork_round"`)
}
