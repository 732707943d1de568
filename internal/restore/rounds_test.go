package restore_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/chaintest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/restore"
	"github.com/pico-markets/oracle/internal/store"
)

func TestRestoreComparesEveryURLWithTheStoredChain(t *testing.T) {
	genesisTime, logger := time.Now().Add(-time.Minute), slog.New(slog.DiscardHandler)
	newBranch := func(rounds ...uint64) *apitest.Network {
		branch := apitest.NewNetwork(4, 3, genesisTime)
		for _, round := range rounds {
			branch.AddRound(chaintest.Options{Round: round})
		}
		return branch
	}
	network := newBranch(1, 2, 3, 5, 6)
	alarmed := network.StartNode(t, apitest.NodeOptions{})
	require.ErrorIs(t, alarmed.Store.RecordFork(newBranch(1, 2, 4).Rounds[4]), store.ErrFork)
	for name, test := range map[string]struct {
		node   *apitest.Node
		isFork bool
	}{
		"same chain, behind":           {newBranch(1, 2).StartNode(t, apitest.NodeOptions{}), false},
		"same chain, empty":            {newBranch().StartNode(t, apitest.NodeOptions{}), false},
		"same chain, later checkpoint": {network.StartNode(t, apitest.NodeOptions{FirstRound: 6}), false},
		"other branch, behind":         {newBranch(1, 2, 4).StartNode(t, apitest.NodeOptions{}), true},
		"other branch, same round":     {newBranch(1, 2, 4, 5, 6).StartNode(t, apitest.NodeOptions{}), true},
		"other branch, ahead":          {newBranch(1, 2, 4, 7, 8).StartNode(t, apitest.NodeOptions{}), true},
		"node that holds a fork":       {alarmed, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := &home.Home{DataDirectory: t.TempDir(), Config: home.NewConfig(home.RoleValidator), Genesis: network.Genesis}
			header, err := restore.FetchRounds(t.Context(), h, []string{network.StartNode(t, apitest.NodeOptions{}).URL, test.node.URL}, false, logger)
			require.Equal(t, network.Tip.Header, header)
			rounds, openErr := store.Open(h.DataDirectory, store.Options{Genesis: h.Genesis, Logger: logger})
			require.NoError(t, openErr)
			defer rounds.Close()
			require.Equal(t, test.isFork, len(rounds.Forks()) > 0, "error: %v", err)
			if test.isFork {
				require.ErrorIs(t, err, store.ErrFork)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
