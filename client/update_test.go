package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
)

func TestUpdateProvesTheLatestRound(t *testing.T) {
	t.Parallel()
	network, pairs, options := newNetwork(3), []string{"btc/usd"}, evm.Options{IncludeKeys: true}
	oracle := newClient(t, network, client.Options{}, startNode(t, network).URL)
	expected, err := evm.NewUpdate(network.Rounds[3], network.Tip.Committee, pairs, options)
	require.NoError(t, err)
	update, err := oracle.GetUpdate(newContext(t), pairs, options)
	require.NoError(t, err)
	require.Equal(t, expected, update)

	_, err = oracle.GetUpdate(newContext(t), []string{"NOPE-USD"}, options)
	require.ErrorIs(t, err, client.ErrNotListed)
	network.AdvanceClock(time.Minute)
	_, err = oracle.GetUpdate(newContext(t), pairs, options)
	require.ErrorIs(t, err, client.ErrStale)
}

// A history proof makes the certificate of a past round unnecessary for a client, but a contract needs it.
func TestUpdateHasAValidCertificateDespiteALyingEndpoint(t *testing.T) {
	t.Parallel()
	network, pairs := newNetwork(5), []string{"BTC-USD"}
	forged := cloneRound(t, network.Rounds[2])
	forged.Certificate = network.Rounds[1].Certificate
	oracle := newClient(t, network, client.Options{}, startRoundsNode(t, network, "/v1/rounds", forged), startNode(t, network).URL)
	_, err := oracle.GetLatestRound(newContext(t))
	require.NoError(t, err)
	snapshot, err := oracle.GetRound(newContext(t), 2)
	require.NoError(t, err)

	expected, err := evm.NewUpdate(network.Rounds[2], network.Tip.Committee, pairs, evm.Options{})
	require.NoError(t, err)
	update, err := snapshot.GetUpdate(pairs, evm.Options{})
	require.NoError(t, err)
	require.Equal(t, expected, update)
}
