package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newOptionsWithCheckpoint saves the newest round of network in a new directory.
func newOptionsWithCheckpoint(t *testing.T, network *apitest.Network) client.Options {
	options := client.Options{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint.json")}
	saveCheckpoint(t, network, options.CheckpointFile)
	return options
}

func TestLatestReadNeedsNoHistory(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	options := newOptionsWithCheckpoint(t, network)
	network.AddRounds(5)
	for name, serveHistory := range map[string]http.HandlerFunc{
		"overloaded": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":{"code":"overloaded"}}`, http.StatusServiceUnavailable)
		},
		"hung": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/latest") {
				honest.ServeHTTP(w, r)
			} else {
				serveHistory(w, r)
			}
		})
		oracle := newClient(t, network, options, url)
		price, err := oracle.GetPrice(newContext(t), "BTC-USD")
		require.NoError(t, err, name)
		require.Equal(t, network.Tip.Header.Round, price.Round)
		require.NoError(t, oracle.Close())
		network.AddRounds(5)
	}
}

func TestLateBranchCheckStillStopsTheClient(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Minute
	isReleased := make(chan struct{})
	url := startDishonestOldNode(
		t,
		newBranch(4, 5, 6, 7, 8),
		"/v1/rounds/5",
		func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			<-isReleased
			honest.ServeHTTP(w, r)
		},
	)
	snapshot, err := newClient(t, network, options, url).GetLatestRound(newContext(t))
	close(isReleased)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.ErrorIs(collect, snapshot.CheckAge(), client.ErrFork)
	}, time.Minute, time.Millisecond)
}

func TestFailedWriteOfAHandoverIsALocalError(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	failures := make(chan error, 1)
	options.OnCheckpointError = func(err error) { failures <- err }
	options.OnEndpointError = func(_ string, err error) { assert.NoError(t, err) }
	oracle := newClient(t, network, options, startNode(t, network).URL)
	directory := filepath.Dir(options.CheckpointFile)
	require.NoError(t, os.RemoveAll(directory))

	_, err := oracle.GetPrice(newContext(t), "BTC-USD")
	require.NoError(t, err)
	require.ErrorIs(t, <-failures, os.ErrNotExist)
	require.ErrorIs(t, oracle.Close(), os.ErrNotExist)

	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, oracle.Close())
	stored, err := client.LoadCheckpoint(options.CheckpointFile, network.Genesis, time.Hour, network.Now())
	require.NoError(t, err)
	require.Len(t, stored.Terms, 2)
}

func TestLockedCheckpointFileDoesNotStopAViewAtAHandover(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	options := newOptionsWithCheckpoint(t, network)
	options.OnCheckpointError = func(err error) { assert.NoError(t, err, "the view has waited for the lock's timeout") }
	node := startNode(t, network)
	view := newClient(t, network, options, node.URL).OpenView(t.Context())
	defer view.Close()
	lock := flock.New(options.CheckpointFile + ".lock")
	require.NoError(t, lock.Lock())
	defer lock.Close()

	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	node.Sync(t)
	waitForRound(t, view, network.Tip.Header.Round-1)
}

func TestReadThatOutlastsItsAttemptIsRetried(t *testing.T) {
	t.Parallel()
	const handoverCount, requestTimeout = 12, 2 * time.Second
	network := newNetwork(0)
	for index := range handoverCount {
		network.HandOver(index+1, chaintest.NewPairs(3))
	}
	network.AddRounds(1)
	slow := startDishonestNode(t, network, "/v1/committees", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		time.Sleep(requestTimeout / (handoverCount - 2))
		honest.ServeHTTP(w, r)
	})
	var timeoutCount atomic.Int64
	options := client.Options{RequestTimeout: requestTimeout, OnEndpointError: func(string, error) { timeoutCount.Add(1) }}
	_, err := newClient(t, network, options, slow).GetPrice(newContext(t), "BTC-USD")
	require.NoError(t, err)
	require.Positive(t, timeoutCount.Load())
}

func TestPageOfInflatedRoundsEndsAtItsByteLimit(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	inflated := cloneRound(t, network.Rounds[1])
	inflated.Results = slices.Repeat(inflated.Results[:1], chain.MaxPairs)
	// The limit of 32 MiB admits 103 such rounds, so the client never reads the malformed end.
	url := startDishonestNode(t, network, "/v1/rounds", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeRounds(w, slices.Repeat([]*chain.Round{inflated}, 104)...)
		_, _ = w.Write([]byte("malformed"))
	})
	_, err := newClient(t, network, client.Options{RequestTimeout: time.Minute}, url).GetRounds(newContext(t), 1, client.MaxRangeRounds)
	require.ErrorContains(t, err, "has 16384 results")
}
