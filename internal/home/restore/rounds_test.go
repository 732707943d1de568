package restore_test

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/restore"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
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
			header, err := restore.FetchRounds(t.Context(), h,
				[]string{network.StartNode(t, apitest.NodeOptions{}).URL, test.node.URL}, false, logger)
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

func newHome(t *testing.T, network *apitest.Network) *home.Home {
	return &home.Home{DataDirectory: t.TempDir(), Config: home.NewConfig(home.RoleValidator), Genesis: network.Genesis}
}

func restoreFrom(t *testing.T, h *home.Home, nodes ...*apitest.Node) error {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	_, err := restore.FetchRounds(t.Context(), h, urls, false, slog.New(slog.DiscardHandler))
	return err
}

func requireStoredRounds(t *testing.T, h *home.Home, network *apitest.Network, firstRound uint64) {
	rounds, err := store.Open(h.DataDirectory, store.Options{Genesis: h.Genesis})
	require.NoError(t, err)
	defer rounds.Close()
	require.Equal(t, firstRound, rounds.FirstRound())
	for number, expected := range network.Rounds {
		if number >= firstRound {
			stored, err := rounds.Round(number)
			require.NoError(t, err)
			require.Equal(t, expected, stored)
		}
	}
	require.NoError(t, rounds.FindDamage(t.Context()))
	require.Empty(t, rounds.DamagedHeights())
	incomplete, err := rounds.FindCommitteeWithoutHandover()
	require.NoError(t, err)
	require.Nil(t, incomplete)
}

func TestRestoreRepairsOlderRoundsAndLostCommittees(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(4)
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRounds(4)
	h, complete := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, complete))

	paths, err := filepath.Glob(filepath.Join(h.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[2*len(content)/len(network.Rounds)+100] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(h.DataDirectory, "committees")))

	pruned := network.StartNode(t, apitest.NodeOptions{FirstRound: 5})
	require.ErrorContains(t, restoreFrom(t, h, pruned), "the round at height 6 stays damaged")
	require.NoError(t, restoreFrom(t, h, pruned, complete))
	requireStoredRounds(t, h, network, 1)
}

func TestEmptyNodeOfAnOldNetworkIsRestoredFromItsCheckpoint(t *testing.T) {
	const networkAge = 20 * 24 * time.Hour
	network := apitest.NewNetwork(4, 3, time.Now().Add(-networkAge))
	network.HandOver(1, chaintest.NewPairs(3))
	trustedRound := network.AddRound(chaintest.Options{Round: uint64(networkAge/time.Second) - 60}).Header.Round
	checkpointFile := filepath.Join(t.TempDir(), "checkpoint.json")
	reader, err := client.New(client.Options{
		Genesis: network.Genesis, Endpoints: []string{network.StartNode(t, apitest.NodeOptions{}).URL},
		Now: network.Now, TrustExpiredCheckpoint: true, CheckpointFile: checkpointFile,
	})
	require.NoError(t, err)
	_, err = reader.GetLatestRound(t.Context())
	require.NoError(t, errors.Join(err, reader.Close()))
	network.AddRounds(3)

	complete := network.StartNode(t, apitest.NodeOptions{})
	require.ErrorIs(t, restoreFrom(t, newHome(t, network), complete), trust.ErrCheckpointExpired)
	for _, firstRound := range []uint64{trustedRound, trustedRound + 1} {
		h := newHome(t, network)
		h.CheckpointFile = checkpointFile
		require.NoError(t, restoreFrom(t, h, network.StartNode(t, apitest.NodeOptions{FirstRound: firstRound}), complete))
		requireStoredRounds(t, h, network, firstRound)
	}
}

func TestRestoreStoresThePendingCommittee(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	withoutDocument := network.StartNode(t, apitest.NodeOptions{})
	pending := network.NewCommittee(1, 4, chaintest.NewPairs(3))
	require.NoError(t, withoutDocument.Store.Append(network.AddRound(chaintest.Options{Approve: pending})))
	h := newHome(t, network)
	require.ErrorContains(t, restoreFrom(t, h, withoutDocument), "pending committee "+pending.Hash().String())

	// There is no new round.
	require.NoError(t, restoreFrom(t, h, withoutDocument, network.StartNode(t, apitest.NodeOptions{})))
	require.FileExists(t, filepath.Join(h.DataDirectory, "committees", pending.Hash().String()+".0"))
}

func TestRestoreFailsWhileTheNewestRoundsStayDamaged(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(2)
	lagging := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(4)
	h, complete := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, complete))
	paths, err := filepath.Glob(filepath.Join(h.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)

	halfSize := len(content) / 2
	for _, damaged := range [][]byte{content[:len(content)-1], append(content[:halfSize:halfSize], make([]byte, halfSize)...)} {
		require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
		require.ErrorIs(t, restoreFrom(t, h, lagging), store.ErrDroppedTail)
		require.NoError(t, restoreFrom(t, h, lagging, complete))
		requireStoredRounds(t, h, network, 1)
	}
}

func TestRestoreFindsAForkBeforeTheHandoverOfOneBranch(t *testing.T) {
	genesisTime := time.Now().Add(-time.Hour)
	unchanged, changed := apitest.NewNetwork(4, 3, genesisTime), apitest.NewNetwork(4, 3, genesisTime)
	unchanged.AddRounds(60)
	changed.AddRounds(10)
	changed.HandOver(1, chaintest.NewPairs(3))
	changed.AddRounds(30)
	for _, branches := range [][2]*apitest.Network{{unchanged, changed}, {changed, unchanged}} {
		h := newHome(t, unchanged)
		require.NoError(t, restoreFrom(t, h, branches[0].StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})))
		require.ErrorIs(t, restoreFrom(t, h, branches[1].StartNode(t, apitest.NodeOptions{WithoutTranscripts: true})), store.ErrFork)
	}
}

func TestRestoreFailsWhileTheStoreEndsBeforeItsCheckpoint(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(2)
	h, lagging := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, lagging))
	network.AddRounds(2)
	h.CheckpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	terms := []trust.Term{{FirstRound: 1, CommitteeHash: network.Genesis.Committee.Hash()}}
	trusted := trust.Checkpoint{FormatVersion: 1, Header: *network.Tip.Header, Terms: terms}
	require.NoError(t, jsonfile.Write(h.CheckpointFile, trusted, 0o600))

	require.ErrorContains(t, restoreFrom(t, h, lagging), "has round 4")
	require.NoError(t, restoreFrom(t, h, lagging, network.StartNode(t, apitest.NodeOptions{})))
}

func TestRestoreFetchesTheRoundsAfterOneThatTheSourceHasLost(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(6)
	h, notAhead := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, notAhead))
	network.AddRounds(4)
	ahead := network.StartNode(t, apitest.NodeOptions{})
	loseRound6 := func(node *apitest.Node) *apitest.Node {
		target, err := url.Parse(node.URL)
		require.NoError(t, err)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/rounds" || request.URL.Query().Get("from") != "6" {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
				return
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(writer).Encode(schema.ErrorResponse{Error: &schema.Error{Code: schema.CodeUnavailable, Message: "damaged"}})
		}))
		t.Cleanup(server.Close)
		return &apitest.Node{URL: server.URL}
	}

	require.ErrorContains(t, restoreFrom(t, h, loseRound6(notAhead)), "damaged", "nothing shows that the chains agree")
	require.NoError(t, restoreFrom(t, h, loseRound6(ahead)))
	requireStoredRounds(t, h, network, 1)
}

// startDamagingProxy forwards to node, and damages the newest round in the store of h before each request for the status.
func startDamagingProxy(t *testing.T, h *home.Home, node *apitest.Node) *apitest.Node {
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			paths, _ := filepath.Glob(filepath.Join(h.DataDirectory, "rounds", "*.rounds"))
			content, err := os.ReadFile(paths[0])
			assert.NoError(t, err)
			clear(content[len(content)-100:])
			assert.NoError(t, os.WriteFile(paths[0], content, 0o600))
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return &apitest.Node{URL: server.URL}
}

func TestRestoreReadsBackTheRoundsThatItHasFetched(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(4)
	h, complete := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	require.NoError(t, restoreFrom(t, h, complete, startDamagingProxy(t, h, complete)))
	requireStoredRounds(t, h, network, 1)
}

func TestRestoreStoresTheRoundsAfterAGapOfItsSource(t *testing.T) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(4)
	snapshot := network.StartNode(t, apitest.NodeOptions{})
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRounds(2)
	firstRound := network.Tip.Header.Round
	older := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(6)
	startFromCheckpoint := func(number uint64) *apitest.Node {
		node := network.StartNode(t, apitest.NodeOptions{FirstRound: number})
		node.Backfill(t)
		return node
	}
	gateway, laterGateway := startFromCheckpoint(firstRound), startFromCheckpoint(firstRound+3)

	t.Run("old store", func(t *testing.T) {
		h := newHome(t, network)
		require.NoError(t, restoreFrom(t, h, snapshot))
		require.ErrorContains(t, restoreFrom(t, h, gateway), "stay missing")
		useStore(t, h, func(rounds *store.Store) {
			for number := firstRound; number <= network.Tip.Header.Round; number++ {
				stored, err := rounds.Round(number)
				require.NoError(t, err)
				require.Equal(t, network.Rounds[number], stored)
			}
		})
		require.NoError(t, restoreFrom(t, h, older))
		requireStoredRounds(t, h, network, 1)
	})
	t.Run("empty store", func(t *testing.T) {
		h := newHome(t, network)
		require.NoError(t, restoreFrom(t, h, laterGateway, gateway))
		requireStoredRounds(t, h, network, firstRound)
	})
	t.Run("a later URL has the gap's rounds", func(t *testing.T) {
		h := newHome(t, network)
		require.NoError(t, restoreFrom(t, h, gateway, older))
		requireStoredRounds(t, h, network, 1)
	})
}

func TestRestoreChecksWhatTheSwitchToFormat2Needs(t *testing.T) {
	network := apitest.NewFormat1Network(4, 3, time.Now().Add(-time.Minute))
	network.AddRounds(8)
	h, complete := newHome(t, network), network.StartNode(t, apitest.NodeOptions{})
	useStore(t, h, func(rounds *store.Store) {
		require.NoError(t, rounds.PutCommittee(network.Tip.Committee))
		require.NoError(t, rounds.StartAt(network.Rounds[6]))
	})
	require.ErrorContains(t, restoreFrom(t, h, network.StartNode(t, apitest.NodeOptions{FirstRound: 3})), "do not switch the protocol yet")
	require.NoError(t, restoreFrom(t, h, complete))
	requireStoredRounds(t, h, network, 1)
}
