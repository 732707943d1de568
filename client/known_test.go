package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The certificate of a round that was published an hour early has the same bytes as one that was published on time.
func TestKnownEarlyRoundIsFreshForANewClient(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.AddRound(chaintest.Options{Round: 3600})
	network.AdvanceClock(-time.Hour)
	host := newMemoryHost(network)
	_, err := newMemoryClient(t, network, client.Options{}, host).GetPrice(t.Context(), "BTC-USD")
	require.ErrorIs(t, err, client.ErrFuture)

	network.AdvanceClock(time.Hour)
	var violation error
	if _, err = newMemoryClient(t, network, client.Options{}, host).GetPrice(t.Context(), "BTC-USD"); !errors.Is(err, client.ErrStale) {
		require.NoError(t, err)
		violation = errors.New("a price that was certified an hour ago is fresh")
	}
	knownbug.ExpectFailure(t, "KE12", violation)
}

func TestKnownEndpointHidesItsBranch(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(5), newBranch(4, 5, 6, 7, 8)
	answers := map[string]memoryHost{"refuses": refuseRequest, "delays": hangRequest, "lies in": newMemoryHost(network)}
	answers["has pruned the round of"] = refuseAsPruned
	for name, answerCheck := range answers {
		synctest.Test(t, func(t *testing.T) {
			host := newMemoryHost(branch).overridePath("/v1/rounds/5", answerCheck)
			_, err := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, network), host).GetPrice(t.Context(), "BTC-USD")
			var violation error
			if !errors.Is(err, client.ErrUnverifiable) && !errors.Is(err, client.ErrUnavailable) {
				require.NoError(t, err)
				violation = fmt.Errorf("an endpoint that %s the branch check has served a price of another branch", name)
			}
			knownbug.ExpectFailure(t, "KE15", violation)
		})
	}
}

func TestKnownRetiredKeysForgeAnOfflineBundle(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	forged := newForgedFirstTerm()
	bundle, err := newClient(t, forged, client.Options{}, startNode(t, forged).URL).ExportBundle(newContext(t), 1)
	require.NoError(t, err)
	options.Genesis, options.Now = network.Genesis, network.Now
	var violation error
	if _, err = client.AuditBundle(options, bundle); !errors.Is(err, client.ErrUnverifiable) {
		require.NoError(t, err)
		violation = errors.New("the bundle of a forged round passes the audit")
	}
	knownbug.ExpectFailure(t, "KE18", violation)
}

// The client cannot distinguish this endpoint from one of a network that halted before the handover.
func TestKnownRetiredKeysForgeHistoryIfNoEndpointShowsTheHandover(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	var violation error
	if _, err := newMemoryClient(t, network, client.Options{}, newMemoryHost(newForgedFirstTerm())).GetRound(t.Context(), 1); err == nil {
		violation = errors.New("the forged round 1 is returned")
	}
	knownbug.ExpectFailure(t, "KE18", violation)
}

func TestKnownRecentlyRetiredKeysRaiseAForkAlarm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(3)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRounds(10)
		options := newOptionsWithCheckpoint(t, network)
		forged := newMemoryHost(newBranch(4, 19))
		_, err := newMemoryClient(t, network, options, forged, newMemoryHost(network)).GetPrice(t.Context(), "BTC-USD")
		if !errors.Is(err, client.ErrFork) {
			require.NoError(t, err)
		}
		knownbug.ExpectFailure(t, "KP11", err)
	})
}

func TestKnownOnlyEndpointHidesNewRounds(t *testing.T) {
	t.Parallel()
	network := newProductionNetwork()
	network.AddRounds(3)
	snapshot, err := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 1)).GetLatestRound(t.Context())
	require.NoError(t, err)
	var violation error
	if snapshot.Header.Round != 3 {
		violation = fmt.Errorf("the latest round is %d, expected 3", snapshot.Header.Round)
	}
	knownbug.ExpectFailure(t, "KE20", violation)
}

func TestKnownSnapshotCallsADelistedPairUnknownWhileTheListOfPairsHangs(t *testing.T) {
	t.Parallel()
	network := newNetworkWithDelisting()
	url := startDishonestNode(t, network, "/v1/pairs", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		<-r.Context().Done()
	})
	options := newOptionsWithCheckpoint(t, network)
	options.RequestTimeout = time.Hour
	ctx := newContext(t)
	snapshot, err := newClient(t, network, options, url).GetLatestRound(ctx)
	require.NoError(t, ctx.Err())
	require.NoError(t, err)
	_, violation := snapshot.GetPrice("T4-USD")
	require.ErrorIs(t, violation, client.ErrNotListed)
	if errors.Is(violation, client.ErrDelisted) {
		violation = nil
	}
	knownbug.ExpectFailure(t, "KE25", violation)
}

func TestKnownLoadBalancerHidesTheBranchOfARoundBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(12)
		balancer := newMemoryHost(network).overridePath("/v1/rounds", newMemoryHost(newBranch(4, 5, 6, 7, 8)))
		_, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), balancer).GetPriceAt(t.Context(), "BTC-USD", 8)
		var violation error
		if !errors.Is(err, client.ErrUnverifiable) && !errors.Is(err, client.ErrUnavailable) {
			require.NoError(t, err)
			violation = errors.New("one backend has passed the branch check for a price of another backend's branch")
		}
		knownbug.ExpectFailure(t, "CL70", violation)
	})
}

func TestKnownHungEndpointStallsAForkCheckThatNoOtherCanConfirm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(8)
		duration, err := measureForkChecks(t, network, newMemoryHost(network).overridePath("/v1/rounds/5", refuseAsPruned))
		require.NoError(t, err)
		var violation error
		if duration >= client.DefaultRequestTimeout {
			violation = fmt.Errorf("CompleteForkChecks took %s beside an honest, current endpoint", duration)
		}
		knownbug.ExpectFailure(t, "CL90", violation)
	})
}

func TestKnownHistoryOnASaturatedLinkStopsALatestRead(t *testing.T) {
	t.Parallel()
	network := newNetwork(8)
	synctest.Test(t, func(t *testing.T) {
		// Each range adds 200 ms to the queue of the link. All requests are sent at the same instant.
		var rangeCount atomic.Int64
		host := newMemoryHost(network)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == "/v1/rounds" {
				rangeCount.Add(1)
			}
			return host.addLatency(time.Duration(rangeCount.Load()) * 200 * time.Millisecond)(request)
		})
		for range 32 {
			go func() { _, _ = oracle.GetRounds(t.Context(), 1, 2) }()
		}
		synctest.Wait()
		_, err := oracle.GetLatestRound(t.Context())
		if err != nil {
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
		knownbug.ExpectFailure(t, "CL205", err)
	})
}
