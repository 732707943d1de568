package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestAuditFailsOverFromANodeThatMissedTheReveals(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(4, 3, time.Now())
	network.AddRounds(3)
	f := &readerFixture{t, network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true}), network.WriteGenesis(t), network}
	output, err := f.runOffline("audit", "2", "--url", f.node.URL, "--url", network.StartNode(t, apitest.NodeOptions{}).URL)
	require.NoError(t, err)
	require.Contains(t, output, "Round 2 is verified")
	_, err = f.runOnline("audit", "2")
	require.ErrorIs(t, err, client.ErrPruned)
	require.ErrorContains(t, err, "ask a gateway")
}
