package historysync_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// The checkpoint is round 2, and the sources start at round 30. Retired keys have signed the rounds of one of them.
func TestEmptyStoreStartsAfterACheckpointThatEverySourceHasPruned(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, connect func(*apitest.Node) historysync.Source) {
		network, forged := newNetwork(0), newNetwork(40)
		empty := startNode(t, network, 0)
		network.AddRounds(3)
		addTerms(network, 40)
		pruned := startNode(t, network, 30)
		pruned.Backfill(t)
		honest, liar := connect(pruned), connect(startNode(t, forged, 30))

		checkpoint, path := trust.NewGenesisCheckpoint(network.Genesis), filepath.Join(t.TempDir(), "checkpoint.json")
		checkpoint.Header = network.Rounds[2].Header
		require.NoError(t, jsonfile.Write(path, checkpoint, 0o600))
		d := newDestination(t, network, empty, honest, liar)
		root, err := historysync.LoadRoot(path, network.Genesis, empty.Store, network.Now, false)
		require.NoError(t, err)
		d.root.Checkpoint = root.Checkpoint

		require.Error(t, d.Bootstrap(t.Context(), honest), "another source may still have the checkpoint's round")
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, d.Bootstrap(t.Context(), liar), trust.ErrRetired)
		require.NoError(t, d.Bootstrap(t.Context(), honest))
		require.Equal(t, network.Rounds[30].Header.Hash(), d.store.LatestHeader().Hash())
		require.False(t, d.NeedsBootstrap())
	})
}

// The store ends at round 2, and the checkpoint is round 30, after two handovers. The first committee has signed every forged round.
func TestStorePassesItsCheckpointOnlyIfTheSourceLacksThatRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	addTerms(network, 40)
	checkpoint := trust.NewGenesisCheckpoint(network.Genesis)
	checkpoint.Header = network.Rounds[30].Header
	for number := uint64(1); number < 30; number++ {
		if header := &network.Rounds[number].Header; header.IsHandover() {
			checkpoint.Terms = append(checkpoint.Terms, trust.Term{FirstRound: number + 1, CommitteeHash: header.NextCommitteeHash})
		}
	}
	require.Len(t, checkpoint.Terms, 3)
	for name, test := range map[string]struct {
		served                    *apitest.Network
		firstRound, expectedRound uint64
		expectedErr               error
	}{
		"the source has it":   {network, 28, 30, nil},
		"the source lacks it": {network, 35, 40, nil},
		"retired keys":        {newNetwork(40), 35, 2, trust.ErrUnverifiable},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, test.served, test.firstRound)
			node.Backfill(t)
			d := newDestination(t, network, startNode(t, newNetwork(2), 0))
			d.root.Checkpoint = checkpoint
			require.ErrorIs(t, d.JumpOverGap(t.Context(), newHTTPSource(t, node.URL), 40), test.expectedErr)
			require.Equal(t, test.expectedRound, d.store.LatestHeader().Round)
		})
	}
}
