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
