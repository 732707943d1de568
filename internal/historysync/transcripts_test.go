package historysync_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
)

func TestValidatorFetchesADamagedTranscriptAgain(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
		network.AddRounds(5)
		node := network.StartNode(t, apitest.NodeOptions{})
		d := newDestination(t, network, node, connect(network.StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})),
			connect(network.StartNode(t, apitest.NodeOptions{})))
		require.NoError(t, os.WriteFile(filepath.Join(node.Store.Directory(), "transcripts", "0", "3"), []byte("damaged"), 0o600))
		_, err := d.store.Transcript(3)
		require.ErrorIs(t, err, store.ErrNotFound)

		ctx, cancel := context.WithCancel(t.Context())
		var backfill sync.WaitGroup
		defer backfill.Wait()
		defer cancel()
		backfill.Go(func() { d.RunBackfill(ctx) })
		require.Eventually(t, func() bool { return d.store.HasTranscript(3) }, time.Minute, time.Millisecond)
		transcript, err := d.store.Transcript(3)
		require.NoError(t, err)
		require.Equal(t, network.Transcripts[3].Encode(), transcript.Encode())
	})
}
