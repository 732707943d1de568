package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// newBranches returns a chain of 20 rounds, and one that a restart has continued from round 6.
func newBranches(isBaseCertified bool) (dropped, restarted *apitest.Network) {
	genesisTime := time.Now().Add(-time.Minute)
	dropped, restarted = apitest.NewNetwork(4, 3, genesisTime), apitest.NewNetwork(4, 3, genesisTime)
	dropped.AddRounds(20)
	restarted.AddRounds(6)
	return dropped, restarted.AddRestart(30, isBaseCertified)
}

func useStore(t *testing.T, h *home.Home, use func(*store.Store)) {
	rounds, err := store.Open(h.DataDirectory, store.Options{Genesis: h.Genesis})
	require.NoError(t, err)
	use(rounds)
	require.NoError(t, rounds.Close())
}

func TestRestoreFollowsATruncationInEitherOrderOfItsURLs(t *testing.T) {
	dropped, restarted := newBranches(true)
	oldNode, newNode := dropped.StartNode(t, apitest.NodeOptions{}), restarted.StartNode(t, apitest.NodeOptions{})
	for _, nodes := range [][]*apitest.Node{{oldNode, newNode}, {newNode, oldNode}} {
		h := newHome(t, dropped)
		require.NoError(t, restoreFrom(t, h, oldNode))
		useStore(t, h, func(rounds *store.Store) { require.NoError(t, rounds.PutTranscript(dropped.Transcripts[20])) })

		require.NoError(t, restoreFrom(t, h, nodes...))
		requireStoredRounds(t, h, restarted, 1)
		useStore(t, h, func(rounds *store.Store) {
			require.Empty(t, rounds.Forks())
			_, err := rounds.Round(20)
			require.ErrorAs(t, err, new(*store.UnknownError))
			orphan, transcript, err := rounds.ReadOrphan(dropped.Tip.Header.Hash())
			require.NoError(t, err)
			require.Equal(t, dropped.Rounds[20].Encode(), orphan.Encode())
			require.Equal(t, dropped.Transcripts[20].Encode(), transcript.Encode())
		})
	}
}

func TestRestoreFollowsARestartWhoseBaseIsInAGap(t *testing.T) {
	dropped, restarted := newBranches(true)
	h, oldNode := newHome(t, dropped), dropped.StartNode(t, apitest.NodeOptions{})
	useStore(t, h, func(rounds *store.Store) {
		proof, err := oldNode.Store.ProveHistory(dropped.Tip.Header.HistorySize(), dropped.Rounds[2].Header.HistorySize())
		require.NoError(t, err)
		require.NoError(t, rounds.Append(dropped.Rounds[1], dropped.Rounds[2]))
		require.NoError(t, rounds.JumpTo(dropped.Rounds[20], proof))
	})
	require.NoError(t, restoreFrom(t, h, restarted.StartNode(t, apitest.NodeOptions{})))
	requireStoredRounds(t, h, restarted, 1)
}

func TestRestoreGivesABaseTheCertificateOfANodeOnTheDroppedBranch(t *testing.T) {
	dropped, restarted := newBranches(false)
	h, newNode := newHome(t, dropped), restarted.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, newNode))
	useStore(t, h, func(rounds *store.Store) {
		_, err := rounds.Round(6)
		require.ErrorAs(t, err, new(*store.UnknownError))
	})
	require.NoError(t, restoreFrom(t, h, newNode, dropped.StartNode(t, apitest.NodeOptions{})))
	restarted.Rounds[6] = dropped.Rounds[6]
	requireStoredRounds(t, h, restarted, 1)
}
