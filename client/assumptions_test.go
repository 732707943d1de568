package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The certificate of a round that was published an hour early has the same bytes as one that was published on time.
func TestEarlyRoundIsFreshForANewClientOnlyAtItsDate(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Round: 3600})
	for offset, expectedErr := range map[time.Duration]error{-time.Hour: client.ErrFuture, 0: nil, 18 * time.Second: client.ErrStale} {
		options := client.Options{Now: func() time.Time { return network.Now().Add(offset) }}
		_, err := newMemoryClient(t, network, options, newMemoryHost(network)).GetPrice(t.Context(), "BTC-USD")
		require.ErrorIs(t, err, expectedErr)
	}
}

// The client cannot distinguish this endpoint from one of a network that halted before the handover.
func TestRetiredKeysAtEveryEndpointMisleadOnlyUntilTheRootExpires(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	for maxAge, expectedErr := range map[time.Duration]error{time.Hour: nil, time.Minute: client.ErrCheckpointExpired} {
		oracle := newMemoryClient(t, network, client.Options{MaxCheckpointAge: maxAge}, newMemoryHost(newForgedFirstTerm()))
		_, err := oracle.GetRound(t.Context(), 1)
		require.ErrorIs(t, err, expectedErr)
	}
}

// The client cannot distinguish this endpoint from one of a network whose next round is slow.
func TestOnlyEndpointHidesNewRoundsUntilItsRoundIsStale(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(3)
	oracle := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 1))
	network.AdvanceClock(15 * time.Second)
	snapshot, err := oracle.GetLatestRound(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, snapshot.Header.Round)
	network.AdvanceClock(time.Millisecond)
	_, err = oracle.GetLatestRound(t.Context())
	require.ErrorIs(t, err, client.ErrStale)
}
