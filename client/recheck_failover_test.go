package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// requireLatestRound reads the latest round, whatever its age.
func requireLatestRound(t *testing.T, oracle *client.Client, expectedRound uint64) {
	t.Helper()
	snapshot, err := oracle.GetLatestRound(newContext(t))
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		snapshot = stale.Snapshot
	} else {
		require.NoError(t, err)
	}
	require.Equal(t, expectedRound, snapshot.Header.Round)
}

func newProxy(t *testing.T, network *apitest.Network) *httputil.ReverseProxy {
	target, err := url.Parse(network.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true}).URL)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(target)
}

// The endpoint is a load balancer. Its first failed check is of round 1, which both branches hold.
func TestBranchCheckAfterAFailedOneIsRepeated(t *testing.T) {
	t.Parallel()
	for name, failCheck := range map[string]func(http.ResponseWriter, <-chan struct{}){
		"refused": func(w http.ResponseWriter, _ <-chan struct{}) { w.WriteHeader(http.StatusServiceUnavailable) },
		// The check of round 5 joins the running one of round 1.
		"delayed": func(w http.ResponseWriter, recovered <-chan struct{}) {
			<-recovered
			w.WriteHeader(http.StatusServiceUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			branch := newBranch(4, 5, 6, 7, 8)
			var backend atomic.Pointer[httputil.ReverseProxy]
			recovered := make(chan struct{})
			node := branch.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true, Wrap: func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch proxy := backend.Load(); {
					case proxy == nil:
						next.ServeHTTP(w, r)
					case r.URL.Path == "/v1/rounds/latest":
						proxy.ServeHTTP(w, r)
					default:
						failCheck(w, recovered)
					}
				})
			}})
			oracle := newClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(1)), node.URL)

			for _, network := range []*apitest.Network{newNetwork(3), newNetwork(5), branch} {
				backend.Store(newProxy(t, network))
				requireLatestRound(t, oracle, network.Tip.Header.Round)
			}
			backend.Store(nil)
			close(recovered)
			require.EqualValues(t, 5, waitForFork(t, branch, node, oracle).Trusted.Round)
		})
	}
}

func TestFailedBranchCheckIsRepeatedAfterAFailover(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"overloaded", "pruned"} {
		options := newOptionsWithCheckpoint(t, newNetwork(5))
		options.HedgeDelay = time.Minute
		branch := newBranch(4, 5, 6, 7, 8)
		var isDown atomic.Bool
		first := startDishonestOldNode(t, branch, "/v1/rounds", func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Path == "/v1/rounds/latest" && !isDown.Load() {
				honest.ServeHTTP(w, r)
				return
			}
			http.Error(w, `{"error":{"code":"`+code+`"}}`, http.StatusServiceUnavailable)
		})
		second := startNode(t, branch)
		oracle := newClient(t, branch, options, first, second.URL)
		requireLatestRound(t, oracle, 8)

		isDown.Store(true)
		require.EqualValues(t, 5, waitForFork(t, branch, second, oracle).Trusted.Round, code)
	}
}

func TestForgedAnswerToARepeatedBranchCheckRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	options := newOptionsWithCheckpoint(t, newNetwork(5))
	network := newNetwork(8)
	forged := cloneRound(t, network.Rounds[5])
	forged.Header.TimestampMs++
	var checkCount atomic.Int32
	node := network.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/v1/rounds/5":
				next.ServeHTTP(w, r)
			case checkCount.Add(1) == 1:
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				writeRounds(w, forged)
			}
		})
	}})
	oracle := newClient(t, network, options, node.URL)
	readNextRound := func() {
		network.AddRounds(1)
		node.Sync(t)
		requireLatestRound(t, oracle, network.Tip.Header.Round)
		time.Sleep(20 * time.Millisecond)
	}

	for deadline := time.Now().Add(10 * time.Second); checkCount.Load() < 2; {
		require.True(t, time.Now().Before(deadline), "the check of round 5 was not repeated")
		readNextRound()
	}
	for range 10 {
		readNextRound()
	}
	require.EqualValues(t, 2, checkCount.Load(), "an answered check was repeated")
}

// The checkpoint is a handover, so only the repeated check needs the committee that signed it.
func TestBranchCheckIsRepeatedAfterARefusedCommittee(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(1), newNetwork(1)
	network.HandOver(4, chaintest.NewPairs(3))
	branch.HandOver(4, chaintest.NewPairs(3))
	network.AddRounds(1)
	branch.AddRound(newConstantPrices(chain.MinPrice))
	handover := network.HandOver(8, chaintest.NewPairs(3)).Header
	require.Equal(t, handover.NextCommitteeHash, branch.HandOver(8, chaintest.NewPairs(3)).Header.NextCommitteeHash)
	branch.AddRounds(3)

	refusalCounts := map[string]*atomic.Int32{
		fmt.Sprintf("/v1/rounds/%d", handover.Round):        new(atomic.Int32),
		"/v1/committees/" + handover.CommitteeHash.String(): new(atomic.Int32),
	}
	node := branch.StartNode(t, apitest.NodeOptions{WithoutMinRoundHeader: true, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if count := refusalCounts[r.URL.Path]; count != nil && count.CompareAndSwap(0, 1) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	oracle := newClient(t, branch, newOptionsWithCheckpoint(t, network), node.URL)
	require.Equal(t, handover, waitForFork(t, branch, node, oracle).Trusted.Header)
	for path, count := range refusalCounts {
		require.EqualValues(t, 1, count.Load(), path)
	}
}
