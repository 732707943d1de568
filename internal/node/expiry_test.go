package node

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// After a suspension or a partition of over 14 days, the committee of the stored chain may have retired and lost its keys.
func TestRunningValidatorDoesNotExtendAnExpiredChain(t *testing.T) {
	f := newFixture(t)
	var clockOffset atomic.Int64
	f.now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	f.start()
	f.publishRounds(1)

	clockOffset.Store(int64(client.DefaultMaxCheckpointAge - time.Hour))
	tip := f.publishRounds(1)[0]

	clockOffset.Store(int64(client.DefaultMaxCheckpointAge + time.Hour))
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/2", http.StatusOK, tip.Header.Hash().String())
	current, _ := f.builder.Extend(chaintest.Options{Round: f.home.Genesis.RoundAt(f.now().UnixMilli())})
	output := &replica.Output{Rounds: []replica.Published{{Round: current}}}
	f.machine.emit(output)
	require.ErrorIs(t, receiveFrom(t, f.exited), trust.ErrCheckpointExpired)
	stored, err := store.ReadLatestHeader(f.home.DataDirectory)
	require.NoError(t, err)
	require.Equal(t, tip.Header.Hash(), stored.Hash())

	f.peer.Close()
	f.isExpiredTrusted = true
	f.start()
	f.machine.emit(output)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/latest", http.StatusOK, current.Header.Hash().String())
}

// dayRoundCount is the number of a test chain's rounds in one day.
const dayRoundCount = 24 * 60 * 60

// setClockToRound fixes the wall clock of the next start.
func (f *fixture) setClockToRound(round uint64) {
	f.now = func() time.Time { return time.UnixMilli(f.home.Genesis.SampleTimeMs(round)) }
}

// storeEachRound stores rounds in one step each, so that checkRootAge sees every tip.
func (f *fixture) storeEachRound(rounds ...*chain.Round) {
	for _, round := range rounds {
		f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: round}}, Messages: newEnvelopes(0)})
		receiveFrom(f.t, f.peer.received)
	}
}

func TestValidatorWithExpiredRoundsCatchesUpToARecentCheckpoint(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	f.shutDown()

	var rounds []*chain.Round
	for _, day := range []uint64{1, 2, 20, 39, 40} {
		round, _ := f.builder.Extend(chaintest.Options{Round: day * dayRoundCount})
		rounds = append(rounds, round)
	}
	terms := []trust.Term{{FirstRound: 1, CommitteeHash: f.home.Genesis.Committee.Hash()}}
	f.checkpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	require.NoError(t, jsonfile.Write(f.checkpointFile, trust.Checkpoint{FormatVersion: 1, Header: rounds[3].Header, Terms: terms}, 0o600))
	f.setClockToRound(40 * dayRoundCount)

	f.start()
	f.storeEachRound(rounds...)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/latest", http.StatusOK, rounds[4].Header.Hash().String())
}

func TestLaunchWithAnExpiredGenesisNeedsTheOverrideOnce(t *testing.T) {
	const firstRound = 30 * dayRoundCount
	f := newFixture(t)
	f.setClockToRound(firstRound)
	require.ErrorIs(t, Run(t.Context(), f.home, Options{Now: f.now, Logger: slog.New(slog.DiscardHandler)}), trust.ErrCheckpointExpired)

	for index, isExpiredTrusted := range []bool{true, false} {
		f.isExpiredTrusted = isExpiredTrusted
		f.start()
		round, _ := f.builder.Extend(chaintest.Options{Round: firstRound + uint64(index)})
		f.storeEachRound(round)
		f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/latest", http.StatusOK, round.Header.Hash().String())
		f.shutDown()
	}
}

func TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound(t *testing.T) {
	f := newFixture(t)
	var currentRound atomic.Uint64
	currentRound.Store(30 * dayRoundCount)
	f.now = func() time.Time { return time.UnixMilli(f.home.Genesis.SampleTimeMs(currentRound.Load())) }
	f.isExpiredTrusted = true
	f.start()
	first, _ := f.builder.Extend(chaintest.Options{Round: currentRound.Load()})
	f.storeEachRound(first)

	second, _ := f.builder.Extend(chaintest.Options{Round: currentRound.Add(30 * dayRoundCount)})
	f.machine.emit(&replica.Output{Rounds: []replica.Published{{Round: second}}})
	require.ErrorIs(t, receiveFrom(t, f.exited), trust.ErrCheckpointExpired)
}
