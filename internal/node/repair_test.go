package node

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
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
		f.sendToNode(newRoundResponse(request, answer))
	}
	for _, round := range damaged {
		f.waitForResponse(address, fmt.Sprint("/v1/rounds/", round.Header.Round), http.StatusOK, round.Header.Hash().String())
	}
	f.waitForMetric("oracle_damaged_history_runs 0")
}

// newRoundResponse returns the answer to request that holds only round.
func newRoundResponse(request *wire.Message, round *chain.Round) *wire.Message {
	body := request.GetSyncRequest()
	response := &wire.SyncResponse{IsRepair: body.GetIsRepair(), RequestId: body.GetRequestId(),
		Rounds: []*wire.SyncedRound{{Round: round.Encode()}}}
	return &wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: response}}
}
