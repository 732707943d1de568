package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const appendedBatchCount = 3

// countBackfillWakeups appends batches of batchSize rounds beside followTranscripts, and returns how many of them wake fillTranscripts.
func countBackfillWakeups(t *testing.T, batchSize int, hasTranscripts bool) (wakeupCount int) {
	synctest.Test(t, func(t *testing.T) {
		builder := chaintest.NewBuilder(4, 2, 1000)
		roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
		require.NoError(t, err)
		defer func() { require.NoError(t, roundStore.Close()) }()
		g := &gateway{store: roundStore, historyChanged: wakeup.New()}
		g.lastDelivery.Store(new(delivery))
		var follower sync.WaitGroup
		defer follower.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		follower.Go(func() { g.followTranscripts(ctx) })
		synctest.Wait()
		for range appendedBatchCount {
			var rounds []*chain.Round
			for range batchSize {
				round, transcript := builder.Extend(chaintest.Options{})
				rounds = append(rounds, round)
				if hasTranscripts {
					require.NoError(t, roundStore.PutTranscript(transcript))
				}
			}
			require.NoError(t, roundStore.Append(rounds...))
			synctest.Wait()
			select {
			case <-g.historyChanged:
				wakeupCount++
			default:
			}
		}
	})
	return wakeupCount
}

func TestShortCatchUpWithItsTranscriptsStartsNoBackfill(t *testing.T) {
	require.Zero(t, countBackfillWakeups(t, 2, true))
	require.Zero(t, countBackfillWakeups(t, bulkRoundCount, true))
	require.Equal(t, appendedBatchCount, countBackfillWakeups(t, bulkRoundCount+1, true), "the oldest round of each batch was not checked")
}

// refusingTransport fails each request, and counts those for each first round.
type refusingTransport struct {
	mutex         sync.Mutex
	requestCounts map[uint64]int
}

func (r *refusingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	from, err := strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)
	r.requestCounts[from]++
	return nil, errors.Join(err, http.ErrServerClosed)
}

func (r *refusingTransport) getRequestCount(round uint64) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requestCounts[round]
}

func TestNewMissingTranscriptsHaveTheirOwnBackoff(t *testing.T) {
	// Two threads that fire timers of one bubble can abort the race detector (golang/go#78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		builder := chaintest.NewBuilder(4, 2, 1000)
		roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: builder.Tip.Genesis})
		require.NoError(t, err)
		defer func() { require.NoError(t, roundStore.Close()) }()
		g := &gateway{store: roundStore, root: new(historysync.Root), historyChanged: wakeup.New(), logger: slog.New(slog.DiscardHandler),
			metrics: newMetrics(prometheus.NewRegistry(), roundStore, time.Now)}
		g.lastDelivery.Store(new(delivery))
		transport := &refusingTransport{requestCounts: map[uint64]int{}}
		require.NoError(t, g.createUpstreams([]string{"http://127.0.0.1:1"}, &http.Client{Transport: transport}))
		require.NoError(t, roundStore.Append(builder.ExtendWithoutTranscripts(1)...))
		var filler sync.WaitGroup
		defer filler.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		filler.Go(func() { g.fillTranscripts(ctx) })

		// The last attempt was after 102 s, and the next one follows 60 s later.
		time.Sleep(2 * time.Minute)
		oldCount := transport.getRequestCount(1)
		require.Equal(t, 13, oldCount)
		for number := uint64(2); number <= 4; number++ {
			require.NoError(t, roundStore.Append(builder.ExtendWithoutTranscripts(1)...))
			g.historyChanged.Notify()
			time.Sleep(time.Second)
			require.GreaterOrEqual(t, transport.getRequestCount(number), 5, "round %d", number)
		}
		require.Equal(t, oldCount, transport.getRequestCount(1))
		time.Sleep(time.Minute)
		require.Equal(t, oldCount+1, transport.getRequestCount(1))
	})
}

func TestUpstreamThatLacksTheRoundOfATranscriptHasNotFailed(t *testing.T) {
	t.Parallel()
	network := newNetwork(2)
	lagging := network.StartNode(t, apitest.NodeOptions{})
	network.AddRounds(1)
	roundStore, err := store.Open(t.TempDir(), store.Options{Genesis: network.Genesis})
	require.NoError(t, err)
	defer func() { require.NoError(t, roundStore.Close()) }()
	require.NoError(t, roundStore.Append(network.Rounds[1], network.Rounds[2], network.Rounds[3]))
	g := &gateway{store: roundStore, logger: slog.New(slog.DiscardHandler),
		metrics: newMetrics(prometheus.NewRegistry(), roundStore, time.Now)}
	g.transcriptRanking.OnFailure = g.reportFetchError
	require.NoError(t, g.createUpstreams([]string{lagging.URL}, newHTTPClient(nil)))
	defer g.upstreams[0].CloseIdleConnections()

	headers := []*chain.Header{&network.Rounds[2].Header, &network.Rounds[3].Header}
	// The first response ends after round 2, and the second is empty.
	for range 2 {
		require.Equal(t, headers[1:], g.fetchTranscripts(t.Context(), headers))
		require.Empty(t, g.upstreams[0].failed)
	}
	lagging.Stop()
	g.fetchTranscripts(t.Context(), headers)
	require.Len(t, g.upstreams[0].failed, 1)
}
