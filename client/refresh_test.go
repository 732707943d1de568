package client_test

import (
	"context"
	"errors"
	"net/http"
	"path"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// pruneBefore refuses the requests for rounds before firstRound.
func (h memoryHost) pruneBefore(firstRound uint64) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		round, _ := strconv.ParseUint(path.Base(request.URL.Path), 10, 64)
		if round = max(round, parseParameter(request, "from")); round > 0 && round < firstRound {
			return refuseAsPruned(request)
		}
		return h(request)
	}
}

// refuseUntil refuses every request before endTime.
func (h memoryHost) refuseUntil(endTime time.Time) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		if time.Now().Before(endTime) {
			return refuseRequest(request)
		}
		return h(request)
	}
}

// retryFirstRound reads round 1 up to attemptCount times, each with a deadline of 2 s.
func retryFirstRound(t *testing.T, oracle *client.Client, attemptCount int) (err error) {
	for range attemptCount {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = oracle.GetPriceAt(ctx, "BTC-USD", 1)
		cancel()
		if err == nil {
			break
		}
	}
	return err
}

func TestRefreshAtAPrunedEndpointHidesNoFork(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(5), newBranch(4, 5, 6, 7, 8, 9, 200)
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(branch)
	pruned := host.pruneBefore(9).overridePath("/v1/rounds", refuseAsPruned)
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			oracle := newMemoryClient(t, branch, options, pruned, host.overridePath("/v1/stream", newHostUpToRound(branch, 7)))
			_, err := read(t.Context(), oracle, branch.Rounds[7])
			require.ErrorIs(t, err, client.ErrFork, name)
		})
	}
}

func TestUnansweredRefreshIsRepeated(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		oracle := newMemoryClient(t, network, client.Options{}, forged.refuseUntil(outageEnd), honest.refuseUntil(outageEnd))
		require.Error(t, retryFirstRound(t, oracle, 1))
		time.Sleep(time.Until(outageEnd))
		require.ErrorIs(t, retryFirstRound(t, oracle, 1), client.ErrFork)
	})
}

func TestKnownStaleAnswerDelaysTheNextRefresh(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network).addLatency(10*time.Millisecond)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		oracle := newMemoryClient(t, network, client.Options{}, forged, honest.refuseUntil(outageEnd))
		_ = retryFirstRound(t, oracle, 1)
		time.Sleep(time.Until(outageEnd))
		var violation error
		price, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 1)
		if err == nil && price.Value != network.Rounds[1].Results[0].Price.Value() {
			violation = errors.New("the forged round 1 is returned after the honest endpoint's outage")
		}
		knownbug.ExpectFailure(t, "CL131", violation)
	})
}

func TestShortDeadlinesReadHistoryInAHaltBesideAHungEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	network.AddRound(chaintest.Options{Round: 200})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 3).addLatency(time.Millisecond), hangRequest)
		require.NoError(t, retryFirstRound(t, oracle, 8))
	})
}

func TestShortDeadlinesLinkARetiredTermOnASlowLink(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for round := uint64(25); round <= 1000; round += 25 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 2000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	serveSlowly := func(request *http.Request) (*http.Response, error) {
		return host.addLatency(time.Duration(parseParameter(request, "limit")) * 7 * time.Millisecond)(request)
	}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, retryFirstRound(t, newMemoryClient(t, network, options, host.overridePath("/v1/rounds", serveSlowly)), 10))
	})
}

func TestKnownHashLinksDoNotSpanEndpoints(t *testing.T) {
	t.Parallel()
	network := newNetwork(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{}, newHostUpToRound(network, 6), newMemoryHost(network).pruneBefore(4))
		_, err := pastReads["subscription"](t.Context(), oracle, network.Rounds[1])
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		knownbug.ExpectFailure(t, "CL132", err)
	})
}
