package node

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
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
	require.ErrorIs(t, receiveFrom(t, f.exited), client.ErrCheckpointExpired)
	stored, err := store.ReadLatestHeader(f.home.DataDirectory)
	require.NoError(t, err)
	require.Equal(t, tip.Header.Hash(), stored.Hash())

	f.peer.Close()
	f.isExpiredTrusted = true
	f.start()
	f.machine.emit(output)
	f.waitForResponse(f.home.Config.API.Listen, "/v1/rounds/latest", http.StatusOK, current.Header.Hash().String())
}
