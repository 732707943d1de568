package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// pastRead returns the price of BTC-USD in the round with the number and time of round.
type pastRead func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error)

var pastReads = map[string]pastRead{
	"round": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		return oracle.GetPriceAt(ctx, "BTC-USD", round.Header.Round)
	},
	"time": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		return oracle.GetPriceAtTime(ctx, "BTC-USD", time.UnixMilli(round.Header.TimestampMs))
	},
	"pair history": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		entries, err := oracle.GetPriceHistory(ctx, "BTC-USD", round.Header.Round, 1)
		if err != nil {
			return nil, err
		}
		return entries[0].Price, nil
	},
	"subscription": func(ctx context.Context, oracle *client.Client, round *chain.Round) (*client.Price, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		subscription := oracle.Subscribe(ctx, round.Header.Round)
		defer subscription.Close()
		batch, err := subscription.NextBatch(ctx)
		if err != nil {
			return nil, err
		}
		return batch[0].GetHistoricalPrice("BTC-USD")
	},
}

func verifyRoundJSON(t *testing.T, oracle *client.Client, round *chain.Round) error {
	data, err := json.Marshal(schema.NewRound(round, chaintest.NewPairs(3)))
	require.NoError(t, err)
	_, err = oracle.VerifyRoundJSON(t.Context(), data)
	return err
}

// newForgedFirstTerm has a round 1 that differs from that of newNetwork.
func newForgedFirstTerm() *apitest.Network {
	forged := newNetwork(0)
	forged.AddRound(newConstantPrices(chain.MinPrice))
	return forged
}

// forgeFirstAnswer lets forged answer the first request for a range or stream.
func (h memoryHost) forgeFirstAnswer(forged *apitest.Network) memoryHost {
	var hasForged atomic.Bool
	serve := func(request *http.Request) (*http.Response, error) {
		if hasForged.Swap(true) {
			return h(request)
		}
		return newMemoryHost(forged)(request)
	}
	return h.overridePath("/v1/rounds", serve).overridePath("/v1/stream", serve)
}

func TestRetiredKeysCannotForgeHistoryOfTheirTerm(t *testing.T) {
	t.Parallel()
	// The first committee retired 100 s ago.
	requireAuthenticHistory(t, time.Minute)
	requireAuthenticHistory(t, time.Hour)
}

func requireAuthenticHistory(t *testing.T, maxCheckpointAge time.Duration) {
	network, options := newRotatedNetwork(t)
	options.MaxCheckpointAge = maxCheckpointAge
	forged, honest := newForgedFirstTerm(), newMemoryHost(network)
	consistent := honest.overridePath("/v1/rounds", newMemoryHost(forged)).overridePath("/v1/stream", newMemoryHost(forged))
	for name, read := range pastReads {
		for _, host := range []memoryHost{honest.forgeFirstAnswer(forged), consistent} {
			synctest.Test(t, func(t *testing.T) {
				price, err := read(t.Context(), newMemoryClient(t, network, options, host, honest), network.Rounds[1])
				require.NoError(t, err, name)
				require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value, name)
			})
		}
	}
	oracle := newMemoryClient(t, network, options, honest)
	require.ErrorIs(t, verifyRoundJSON(t, oracle, forged.Rounds[1]), client.ErrUnverifiable)
	require.NoError(t, verifyRoundJSON(t, oracle, network.Rounds[1]))
}

func TestHashLinksOfManyPagesSurviveTimeoutsAndAreFetchedOnce(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	for round := uint64(600); round <= 6000; round += 600 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 7000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	options.MaxCheckpointAge = time.Minute
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			oracle := newMemoryClient(t, network, options, host.overridePath("/v1/rounds", host.addLatency(2*time.Second)))
			_, err := read(t.Context(), oracle, network.Rounds[600])
			require.NoError(t, err, name)
			start := time.Now()
			_, err = read(t.Context(), oracle, network.Rounds[1200])
			require.NoError(t, err, name)
			require.LessOrEqual(t, time.Since(start), 2*time.Second, name)
		})
	}
}

func TestLoadBalancerHidesNoBranchOfARoundAfterTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(8), newBranch(4, 5, 6, 7, 8)
	trusted, other := newMemoryHost(network), newMemoryHost(branch)
	for name, read := range pastReads {
		// The backend of the other branch answers only the read, or also the request for the headers in between.
		for _, balancer := range []memoryHost{
			trusted.forgeFirstAnswer(branch), trusted.overridePath("/v1/rounds", other).overridePath("/v1/stream", other),
		} {
			synctest.Test(t, func(t *testing.T) {
				oracle := newMemoryClient(t, newNetwork(5), newOptionsWithCheckpoint(t, newNetwork(5)), balancer)
				_, err := read(t.Context(), oracle, branch.Rounds[8])
				require.ErrorIs(t, err, client.ErrFork, name)
				requireFork(t, branch, err)
			})
		}
	}
	oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), trusted)
	requireFork(t, branch, verifyRoundJSON(t, oracle, branch.Rounds[8]))
}

func TestNodeOfAnotherBranchServesNoRoundBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(9), newBranch(4, 5, 6, 7, 8, 9)
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			host := newMemoryHost(branch).overridePath("/v1/stream", newHostUpToRound(branch, 6))
			_, err := read(t.Context(), newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), host), branch.Rounds[6])
			require.ErrorIs(t, err, client.ErrFork, name)
		})
	}
}

func TestEndpointWithoutTheCurrentTermIsUnavailableForRetiredOnes(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	_, err := newMemoryClient(t, network, options, newHostUpToRound(network, 2)).GetRound(t.Context(), 1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrNotPublished)
}

func TestStaleCheckpointHidesNoRetirement(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newForgedFirstTerm(), newMemoryHost(network)
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			price, err := read(t.Context(), newMemoryClient(t, network, client.Options{}, newMemoryHost(forged), honest), network.Rounds[1])
			if !errors.Is(err, client.ErrFork) {
				require.NoError(t, err, name)
				require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value, name)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(forged), honest)
		subscription := oracle.SubscribeAfter(t.Context(), network.Genesis.Header())
		defer subscription.Close()
		_, err := subscription.NextBatch(newContext(t))
		require.ErrorIs(t, err, client.ErrFork)
	})
	require.ErrorIs(t, verifyRoundJSON(t, newMemoryClient(t, network, client.Options{}, honest), forged.Rounds[1]), client.ErrUnverifiable)
}

func TestSyncingEndpointServesRoundsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(9)
	host := newHostUpToRound(network, 5).overridePath("/v1/rounds/9", func(*http.Request) (*http.Response, error) {
		return newRefusal(schema.CodeSyncing)
	})
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			_, err := read(t.Context(), newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), host), network.Rounds[3])
			require.NoError(t, err, name)
		})
	}
}

func TestBranchWithoutTheHandoverRaisesForkError(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	branch := newNetwork(1)
	branch.AddRound(chaintest.Options{Round: 106})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), newMemoryHost(branch))
		_, err := pastReads["subscription"](t.Context(), oracle, network.Rounds[1])
		require.ErrorIs(t, err, client.ErrFork)
	})
}

func TestConcurrentReadsOfARetiredTermSucceedOnASlowLink(t *testing.T) {
	t.Parallel()
	network := newNetwork(32)
	for round := uint64(50); round <= 1000; round += 25 {
		network.AddRound(chaintest.Options{Round: round})
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 2000})
	options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(network)
	// The link becomes slow after fastRoundCount requested rounds.
	for _, fastRoundCount := range []uint64{0, 200} {
		synctest.Test(t, func(t *testing.T) {
			var requestedCount atomic.Uint64
			serveSlowly := func(request *http.Request) (*http.Response, error) {
				limit := parseParameter(request, "limit")
				if requestedCount.Add(limit) <= fastRoundCount {
					return host(request)
				}
				return host.addLatency(time.Duration(limit) * 30 * time.Millisecond)(request)
			}
			oracle := newMemoryClient(t, network, options, host.overridePath("/v1/rounds", serveSlowly))
			var reads errgroup.Group
			for index := range uint64(32) {
				reads.Go(func() error {
					_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", index+1)
					return err
				})
			}
			require.NoError(t, reads.Wait())
			require.Less(t, requestedCount.Load(), uint64(4000), "the reads share their pages")
		})
	}
}
