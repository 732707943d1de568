package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The endpoint attaches no proof, and fails the separate request for it until the outage ends.
func TestOtherBranchServesNoPriceWithoutItsProof(t *testing.T) {
	t.Parallel()
	for _, isHandover := range []bool{false, true} {
		network, branch := newNetwork(5), newBranch(4, 5)
		if isHandover {
			network.HandOver(8, chaintest.NewPairs(3))
			branch.HandOver(8, chaintest.NewPairs(3))
		}
		branch.AddRounds(3)
		longer := newNetwork(20)
		runEach(t, map[string]memoryHost{
			"overloaded": refuseRequest, "hung": hangRequest, "pruned": refuseAsPruned, "syncing": newRefusingHost(schema.CodeSyncing),
			"not published": newRefusingHost(schema.CodeNotPublished), "proof of the trusted branch": newMemoryHost(longer),
		}, func(t *testing.T, serveProofs memoryHost) {
			options, host := newOptionsWithCheckpoint(t, network), newMemoryHost(branch).omitAttachedProofs()
			oracle := newMemoryClient(t, branch, options, host.overrideProofs(serveProofs))
			for name, read := range latestReads {
				_, err := read(t, oracle)
				requireRefusal(t, err, name)
			}
			for name, read := range pastReads {
				_, err := read(t.Context(), oracle, branch.Rounds[branch.Tip.Header.Round])
				requireRefusal(t, err, name)
				require.NotErrorIs(t, err, client.ErrNotPublished, name)
			}
			require.NoError(t, oracle.CompleteForkChecks(t.Context()))
			require.NoError(t, oracle.Close())
			require.Equal(t, *network.Tip.Header, oracle.Checkpoint().Header)

			for _, recovered := range []*client.Client{newMemoryClient(t, branch, options, host), oracle} {
				time.Sleep(time.Second)
				_, err := recovered.GetLatestRound(t.Context())
				require.Equal(t, *network.Tip.Header, requireFork(t, branch, err).Trusted.Header)
			}
		})
	}
}

func TestAttachedProofExposesABranchWhoseHistoryFails(t *testing.T) {
	t.Parallel()
	branch := newBranch(4, 5, 6, 7, 8)
	runEach(t, map[string]memoryHost{"overloaded": refuseRequest, "pruned": refuseAsPruned, "hung": hangRequest},
		func(t *testing.T, serveHistory memoryHost) {
			host := serveHistory.overridePath("/v1/rounds/latest", newMemoryHost(branch))
			oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(5)), host)
			_, err := oracle.GetLatestRound(t.Context())
			require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
			require.ErrorIs(t, oracle.CompleteForkChecks(t.Context()), client.ErrFork)
		})
}

func TestSlowProofPrecedesTheAnswer(t *testing.T) {
	t.Parallel()
	for network, expectedErr := range map[*apitest.Network]error{newNetwork(8): nil, newBranch(4, 5, 6, 7, 8): client.ErrFork} {
		for _, latency := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				host := newMemoryHost(network).omitAttachedProofs().addLatency(latency)
				_, err := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), host).GetLatestRound(t.Context())
				require.ErrorIs(t, err, expectedErr)
			})
		}
	}
}

func TestAnotherEndpointSuppliesAWithheldProof(t *testing.T) {
	t.Parallel()
	const latency = 600 * time.Millisecond
	for network, expectedErr := range map[*apitest.Network]error{newNetwork(8): nil, newBranch(4, 5, 6, 7, 8): client.ErrFork} {
		runEach(t, map[string]memoryHost{"overloaded": refuseRequest, "pruned": refuseAsPruned, "hung": hangRequest},
			func(t *testing.T, serveProofs memoryHost) {
				host := newMemoryHost(network)
				first, second := host.omitAttachedProofs().overrideProofs(serveProofs), host.overridePath("/v1/rounds/latest",
					refuseRequest)
				oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), first, second.addLatency(latency))
				start := time.Now()
				_, err := oracle.GetLatestRound(t.Context())
				require.ErrorIs(t, errors.Join(err, oracle.CompleteForkChecks(t.Context())), expectedErr)
				require.LessOrEqual(t, time.Since(start), client.DefaultHedgeDelay+2*latency)
			})
	}
}

func TestLoadBalancerThatSwitchesBranchesRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		branch := newBranch(4, 5, 6, 7, 8)
		var backend atomic.Pointer[memoryHost]
		host := memoryHost(func(request *http.Request) (*http.Response, error) { return (*backend.Load())(request) })
		oracle := newMemoryClient(t, branch, newOptionsWithCheckpoint(t, newNetwork(1)), host.overrideProofs(refuseRequest))
		for _, round := range []int{3, 5} {
			backend.Store(new(newMemoryHost(newNetwork(round))))
			requireLatestRound(t, oracle, uint64(round))
		}
		backend.Store(new(newMemoryHost(branch)))
		_, err := oracle.GetLatestRound(t.Context())
		require.EqualValues(t, 5, requireFork(t, branch, err).Trusted.Round)
	})
}

func TestOtherBranchServesNoRoundBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(12), newBranch(4, 5, 6, 7, 8, 9, 10, 11, 12)
	trusted, other := newMemoryHost(network), newMemoryHost(branch).overridePath("/v1/stream", newHostUpToRound(branch, 8))
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		_, err := read(t.Context(), newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), other), branch.Rounds[8])
		require.EqualValues(t, 12, requireFork(t, network, err).Trusted.Round)

		balancer := trusted.overridePath("/v1/rounds", other).overridePath("/v1/stream", other)
		for _, hosts := range [][]memoryHost{{balancer}, {other, trusted}} {
			_, err = read(t.Context(), newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), hosts...), branch.Rounds[8])
			require.EqualValues(t, 12, requireFork(t, network, err).Trusted.Round)
		}
	})
}

func TestOtherBranchServesNoRoundAfterTheCheckpoint(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(8), newBranch(4, 5, 6, 7, 8)
	trusted, other := newMemoryHost(network), newMemoryHost(branch)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		// The backend of the other branch answers the first request, each range, or everything but the checkpoint's round.
		for index, balancer := range []memoryHost{
			trusted.forgeFirstAnswer(branch), trusted.overridePath("/v1/rounds", other).overridePath("/v1/stream", other),
			other.overridePath("/v1/rounds/5", trusted),
		} {
			oracle := newMemoryClient(t, newNetwork(5), newOptionsWithCheckpoint(t, newNetwork(5)), balancer)
			if index == 0 {
				requireAuthenticPrice(t, network, oracle, read, 8)
				continue
			}
			_, err := read(t.Context(), oracle, branch.Rounds[8])
			requireFork(t, branch, err)
		}
	})
	requireFork(t, branch, verifyRoundJSON(t, newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), other),
		branch.Rounds[8]))
	oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(5)), trusted)
	require.ErrorIs(t, verifyRoundJSON(t, oracle, branch.Rounds[8]), client.ErrUnverifiable)
}

// The stream's first rounds are on both branches.
func TestSubscriptionFromBeforeAForkDeliversNoOtherBranch(t *testing.T) {
	t.Parallel()
	network, branch := newNetwork(8), newBranch(4, 5, 6, 7, 8)
	other := newMemoryHost(branch).overridePath("/v1/stream", newHostUpToRound(branch, 5)).overridePath("/v1/rounds/latest", hangRequest)
	runEach(t, map[string]*chain.Header{"Subscribe": nil, "after round 1": &network.Rounds[1].Header,
		"after round 3": &network.Rounds[3].Header},
		func(t *testing.T, parent *chain.Header) {
			proving := newMemoryHost(network).overridePath("/v1/stream", refuseRequest)
			oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, network), other, proving)
			_, err := oracle.GetRound(t.Context(), 3)
			require.NoError(t, err)
			subscription := oracle.Subscribe(t.Context(), 2)
			if parent != nil {
				subscription.Close()
				subscription = oracle.SubscribeAfter(t.Context(), parent)
			}
			defer subscription.Close()
			for ctx := newContext(t); err == nil; {
				var batch []*client.Snapshot
				batch, err = subscription.NextBatch(ctx)
				for _, snapshot := range batch {
					require.Equal(t, network.Rounds[snapshot.Header.Round].Header, snapshot.Header)
				}
			}
			require.ErrorIs(t, err, client.ErrFork)
		})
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
