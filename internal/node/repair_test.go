package node

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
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

	for _, answer := range damaged {
		request := receiveFrom(t, f.peer.received)
		require.Equal(t, answer.Header.Height, request.GetHeight())
		// No round of the run is served before the last one links to an intact round.
		f.waitForResponse(address, "/v1/rounds/2", http.StatusServiceUnavailable, "error")
		response := &wire.SyncResponse{IsRepair: true, Rounds: []*wire.SyncedRound{{Round: answer.Encode()}}}
		f.sendToNode(&wire.Message{Body: &wire.Message_SyncResponse{SyncResponse: response}})
	}
	for _, round := range damaged {
		f.waitForResponse(address, fmt.Sprint("/v1/rounds/", round.Header.Round), http.StatusOK, round.Header.Hash().String())
	}
	f.waitForMetric("oracle_damaged_history_runs 0")
}

// Of 15 members, one has rounds from round 4 on. It sends one at a time, and ignores 40 requests before each further one.
func TestRepairKeepsItsRoundsWhileTheOnlyHolderLimitsItsRate(t *testing.T) {
	const firstHeldHeight, ignoredCount = 8, 40
	builder, directory := chaintest.NewBuilder(4, 3, time.Now().UnixMilli()), t.TempDir()
	history, err := store.Open(directory, store.Options{Genesis: builder.Tip.Genesis, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer history.Close()
	rounds := builder.ExtendWithoutTranscripts(12)
	require.NoError(t, history.Append(rounds...))
	for _, round := range rounds[1:11] {
		corruptStoredRound(t, directory, round)
	}
	require.NoError(t, history.FindDamage(t.Context()))
	var members []chain.MemberKey
	for index := range byte(15) {
		members = append(members, chain.MemberKey{index + 1})
	}

	remainingIgnoredCount, sentCount := 0, 0
	extendRepair := func(peer chain.MemberKey, repair *store.RunRepair) (bool, error) {
		if peer != members[0] || repair.GetNextHeight() < firstHeldHeight {
			return false, store.ErrPruned
		}
		if remainingIgnoredCount > 0 {
			remainingIgnoredCount--
			return false, context.DeadlineExceeded
		}
		sentCount++
		isComplete, err := repair.AddRounds(rounds[repair.GetNextHeight()/2-1:][:1])
		if !isComplete {
			remainingIgnoredCount = ignoredCount
		}
		return isComplete, err
	}
	for attempt := new(repairAttempt); err == nil; {
		err = attempt.advanceRepair(history, 4, members, extendRepair)
	}
	require.ErrorIs(t, err, store.ErrPruned)
	require.Equal(t, 8, sentCount)
	for _, expected := range rounds[firstHeldHeight/2-1:] {
		actual, err := history.RoundAtHeight(expected.Header.Height)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
