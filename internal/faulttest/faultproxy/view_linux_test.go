package faultproxy_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/faulttest/faultproxy"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	// liveRoundCount includes a handover, and the last message at which a stream can start to be mutated.
	liveRoundCount = 8
	// viewsPerNetwork bounds the floods that run at once.
	viewsPerNetwork = 16
	// maxViewDelay is below the mutations' shortest delay of a response. At this period a round is overdue after 1 s.
	maxViewDelay = client.DefaultRequestTimeout * 9 / 10
)

// observedView is a view beside the faulty endpoint of one seed.
type observedView struct {
	*client.View
	seed  uint64
	proxy *faultproxy.Proxy
}

// The chain grows in real time, so the views meet mutations in mid-stream, at a handover and after a return to the preferred endpoint.
func TestRunningViewBesideAFaultyEndpoint(t *testing.T) {
	endSeed := *firstSeed + *seedCount
	for seed := *firstSeed; seed < endSeed; seed += viewsPerNetwork {
		t.Run("", func(t *testing.T) { followLiveNetwork(t, seed, min(seed+viewsPerNetwork, endSeed)) })
	}
}

func followLiveNetwork(t *testing.T, startSeed, endSeed uint64) {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Second))
	network.AddRounds(1)
	honest := network.StartNode(t, apitest.NodeOptions{})
	var views []observedView
	for seed := startSeed; seed < endSeed; seed++ {
		views = append(views, openView(t, network, honest.URL, seed))
	}

	var checks sync.WaitGroup
	defer checks.Wait()
	successor := network.NewCommittee(4, 4, chaintest.NewPairs(3))
	for index := range liveRoundCount {
		options := chaintest.Options{}
		if index == 0 {
			options.Approve = successor
		}
		time.Sleep(time.Until(time.UnixMilli(network.Genesis.SampleTimeMs(network.Tip.Header.Round + 1))))
		round := network.AddRound(options)
		honest.Sync(t)

		for _, view := range views {
			checks.Go(func() { view.checkArrival(t, round.Header.Round) })
		}
	}
	require.Equal(t, successor, network.Tip.Committee)
}

func openView(t *testing.T, network *apitest.Network, honestURL string, seed uint64) observedView {
	proxy := faultproxy.NewProxy(faultproxy.Options{Upstream: honestURL, Seed: seed, Timeout: client.DefaultRequestTimeout})
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	oracle, err := client.New(client.Options{Genesis: network.Genesis, Endpoints: []string{server.URL, honestURL}})
	require.NoError(t, err)
	view := oracle.OpenView(t.Context())
	t.Cleanup(func() {
		view.Close()
		assert.NoError(t, oracle.Close())
	})
	return observedView{view, seed, proxy}
}

func (v observedView) checkArrival(t *testing.T, round uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), maxViewDelay)
	defer cancel()
	_, err := v.WaitForRound(ctx, round-1)
	for errors.Is(err, client.ErrUnavailable) {
		_, err = v.WaitForRound(ctx, round-1)
	}
	assert.NoError(t, err, "round %d within %s, seed %d, mutations %s", round, maxViewDelay, v.seed, v.proxy.DescribeMutations())
}
