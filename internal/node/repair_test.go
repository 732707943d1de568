package node

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestDamagedRunIsRepairedFromSeveralAnswers(t *testing.T) {
	f := newFixture(t)
	f.start()
	damaged := f.publishRounds(5)[1:4]
	f.shutDown()
	for _, round := range damaged {
		corruptStoredRound(t, f.home.DataDirectory, round)
	}
	f.start()
	address := f.home.Config.API.Listen

	for _, answer := range slices.Backward(damaged) {
		request := receiveFrom(t, f.peer.received)
		require.Equal(t, answer.Header.Height, request.GetHeight())
		f.waitForResponse(address, "/v1/rounds/2", http.StatusServiceUnavailable, "error")
		response := &wire.SyncResponse{IsRepair: true, Rounds: []*wire.SyncedRound{{Round: answer.Encode()}}}
		f.sendToNode(&wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: response}})
	}
	for _, round := range damaged {
		f.waitForResponse(address, fmt.Sprint("/v1/rounds/", round.Header.Round), http.StatusOK, round.Header.Hash().String())
	}
	f.waitForMetric("oracle_damaged_history_runs 0")
}
