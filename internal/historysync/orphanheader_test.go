package historysync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
)

func TestOrphanThatContradictsTheCheckpointBlamesItsSender(t *testing.T) {
	t.Parallel()
	network, dropped := newNetwork(5).AddRestart(30, true), newNetwork(20)
	root := newDestination(t, network, startNode(t, network, 0)).root
	root.Checkpoint.Header = *network.Tip.Header
	require.NoError(t, root.CheckRetiredKeys(&network.Rounds[5].Header))
	require.ErrorIs(t, root.CheckRetiredKeys(&dropped.Rounds[10].Header), trust.ErrUnverifiable)
}
