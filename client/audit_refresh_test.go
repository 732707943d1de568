package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
)

func TestAuditOfADroppedRoundFailsIfNoEndpointAnswers(t *testing.T) {
	t.Parallel()
	before, current := newNetwork(8), newRestartedNetwork(true)
	dropped, err := newClient(t, before, client.Options{}, startNode(t, before).URL).ExportBundle(newContext(t), 6)
	require.NoError(t, err)
	node := startNode(t, current)
	node.Stop()

	_, err = client.AuditBundle(client.Options{Genesis: current.Genesis, Now: current.Now, Endpoints: []string{node.URL}}, dropped)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
