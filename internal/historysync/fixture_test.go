package historysync_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
)

// destination is a validator's Syncer on the store of a test node.
type destination struct {
	*historysync.Syncer
	store *store.Store
	root  *historysync.Root
}

func newDestination(t *testing.T, network *apitest.Network, node *apitest.Node, sources ...historysync.Source) *destination {
	root, err := historysync.LoadRoot("", network.Genesis, node.Store, network.Now, false)
	require.NoError(t, err)
	return &destination{store: node.Store, root: root, Syncer: historysync.New(historysync.Options{
		Store: node.Store, Root: root, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), IsValidator: true,
		ListSources: func() []historysync.Source { return sources },
	})}
}

// followNode does what `oracle restore` does with one URL.
func (d *destination) followNode(t *testing.T, node *apitest.Node) (comparisonErr, catchUpErr error) {
	source := newHTTPSource(t, node.URL)
	status, err := source.GetStatus(t.Context())
	require.NoError(t, err)
	return d.CompareChains(t.Context(), source, status), d.CatchUp(t.Context(), source, status.LatestRound)
}

func (d *destination) requireRounds(t *testing.T, network *apitest.Network, firstRound uint64) {
	t.Helper()
	for number, expected := range network.Rounds {
		if number >= firstRound {
			stored, err := d.store.RoundAtHeight(expected.Header.Height)
			require.NoError(t, err, "round %d", number)
			require.Equal(t, expected.Encode(), stored.Encode(), "round %d", number)
		}
	}
}

func newHTTPSource(t *testing.T, url string) historysync.HTTPSource {
	client, err := apiclient.New(url, apiclient.Options{})
	require.NoError(t, err)
	t.Cleanup(client.CloseIdleConnections)
	return historysync.HTTPSource{Client: client}
}

// newPeerSource answers from the store of node as a validator does, with responses of about 4 KiB.
func newPeerSource(node *apitest.Node) *historysync.PeerSource {
	var source *historysync.PeerSource
	var key chain.MemberKey
	copy(key[:], node.URL)
	source = historysync.NewPeerSource(key, nil, func(request *wire.Message) error {
		source.OfferResponse(blocksync.Answer(node.Store, request, 4<<10).GetSyncResponse())
		return nil
	})
	return source
}

// runOnBothTransports passes test a function that connects to a node, or to a hung one if that is nil.
func runOnBothTransports(t *testing.T, test func(t *testing.T, connect func(*apitest.Node) historysync.Source)) {
	t.Parallel()
	t.Run("http", func(t *testing.T) {
		t.Parallel()
		test(t, func(node *apitest.Node) historysync.Source {
			if node != nil {
				return newHTTPSource(t, node.URL)
			}
			server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
			t.Cleanup(server.Close)
			return newHTTPSource(t, server.URL)
		})
	})
	t.Run("peer", func(t *testing.T) {
		t.Parallel()
		test(t, func(node *apitest.Node) historysync.Source {
			if node != nil {
				return newPeerSource(node)
			}
			return historysync.NewPeerSource(chain.MemberKey{}, nil, func(*wire.Message) error { return nil })
		})
	})
}

// roundSource answers only requests for single rounds.
type roundSource struct {
	historysync.Source
	getRound func(number uint64) (*chain.Round, error)
}

func (s roundSource) FetchRounds(_ context.Context, first historysync.Position, _ int) ([]*chain.Round, error) {
	round, err := s.getRound(first.Round)
	return []*chain.Round{round}, err
}

func (roundSource) FetchRestarts(context.Context, uint64) ([]chain.CertifiedHeader, error) {
	return nil, nil
}
