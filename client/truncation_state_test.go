package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// truncatingNetwork is a chain that can return to an earlier round, and a host that follows it.
type truncatingNetwork struct {
	*apitest.Network
	// tips holds the state after each round of the chain.
	tips      []chain.Tip
	lastRound uint64
	current   atomic.Pointer[memoryHost]
}

func newTruncatingNetwork(roundCount int) *truncatingNetwork {
	network := &truncatingNetwork{Network: newNetwork(0)}
	network.addRounds(roundCount)
	return network
}

func (n *truncatingNetwork) addRounds(count int) {
	for range count {
		n.lastRound++
		n.AddRound(chaintest.Options{Round: n.lastRound})
		n.tips = append(n.tips, n.Tip)
	}
	n.current.Store(new(newMemoryHost(n.Network)))
}

// truncate drops the last count rounds, and adds two after a restart, whose number it returns.
func (n *truncatingNetwork) truncate(count int) (restart uint64) {
	for _, tip := range n.tips[len(n.tips)-count:] {
		delete(n.Rounds, tip.Header.Round)
	}
	n.tips, restart = n.tips[:len(n.tips)-count], n.lastRound+1
	n.Tip = n.tips[len(n.tips)-1]
	n.Restart(restart)
	n.addRounds(2)
	return restart
}

func (n *truncatingNetwork) serveRequest(request *http.Request) (*http.Response, error) {
	return (*n.current.Load())(request)
}

func (n *truncatingNetwork) openClient(t *testing.T, options client.Options) *client.Client {
	if options.OnTruncation == nil {
		options.OnTruncation = func(*client.TruncatedError) {}
	}
	return newMemoryClient(t, n.Network, options, n.serveRequest)
}

func TestSubscriptionDeliversTheRoundsBetweenTwoTruncations(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTruncatingNetwork(5)
		oracle := network.openClient(t, client.Options{})
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, network.Network, subscription, 1)

		firstRestart := network.truncate(2)
		network.addRounds(3)
		time.Sleep(time.Minute) // The subscription buffers round 6 or more.
		requireLatestRound(t, oracle, 10)
		secondRestart := network.truncate(2)
		requireLatestRound(t, oracle, 12)
		require.Equal(t, &client.TruncatedError{BaseRound: 3, Restart: secondRestart, LostRound: 10}, oracle.GetTruncation())
		require.NoError(t, oracle.AcknowledgeTruncation(secondRestart))
		requireRoundsFrom(t, network.Network, subscription, firstRestart)
	})
}

func TestAcknowledgementOfAnotherProcessResumesARunningClient(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTruncatingNetwork(5)
		options := newOptionsWithCheckpoint(t, network.Network)
		engine, restart := network.openClient(t, options), network.truncate(2)
		requireLatestRound(t, engine, 7)
		require.NoError(t, network.openClient(t, options).AcknowledgeTruncation(restart))

		time.Sleep(time.Second)
		require.Nil(t, engine.GetTruncation())
		_, err := engine.GetRound(t.Context(), 3)
		require.NoError(t, err)
		network.addRounds(1)
		requireLatestRound(t, engine, 8)
		require.NoError(t, engine.Close())
		require.Nil(t, network.openClient(t, options).GetTruncation())
	})
}

func TestSubscriberLearnsOfATruncationThatAnotherProcessHasAcknowledged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTruncatingNetwork(5)
		options := newOptionsWithCheckpoint(t, network.Network)
		subscription := network.openClient(t, options).Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, network.Network, subscription, 1)

		other, restart := network.openClient(t, options), network.truncate(2)
		requireLatestRound(t, other, 7)
		require.NoError(t, other.AcknowledgeTruncation(restart))
		_, err := subscription.Next(newContext(t))
		require.Equal(t, &client.TruncatedError{BaseRound: 3, Restart: restart, LostRound: 5}, err)
		requireRoundsFrom(t, network.Network, subscription, restart)
	})
}

// Three processes share a file. Each dropped round that one has returned must lie in a range that was acknowledged, or that
// the file still reports. No acknowledged range may return, and no latest round may go back after a crash.
func TestRandomCrashesAndTruncationsHideNoDroppedRound(t *testing.T) {
	t.Parallel()
	var droppedCount atomic.Int64
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { droppedCount.Add(runTruncationSequence(t, rand.New(rand.NewPCG(seed, 0)))) })
		})
	}
	require.Greater(t, droppedCount.Load(), int64(12))
}

func runTruncationSequence(t *testing.T, random *rand.Rand) (droppedCount int64) {
	network := newTruncatingNetwork(4)
	options := newOptionsWithCheckpoint(t, network.Network)
	processes := []*client.Client{network.openClient(t, options), network.openClient(t, options), network.openClient(t, options)}
	var returnedRounds []uint64
	var acknowledged []client.TruncatedError
	acknowledge := func(oracle *client.Client) {
		if truncation := oracle.GetTruncation(); truncation != nil {
			acknowledged = append(acknowledged, *truncation)
			require.NoError(t, oracle.AcknowledgeTruncation(truncation.Restart))
		}
	}
	for range 40 {
		switch index := random.IntN(len(processes)); random.IntN(10) {
		case 0, 1:
			network.addRounds(1 + random.IntN(2))
		case 2:
			network.truncate(1 + random.IntN(min(4, len(network.tips)-1)))
		case 3:
			// A crash omits Close.
			processes[index] = network.openClient(t, options)
			require.GreaterOrEqual(t, processes[index].Checkpoint().Header.Round, slices.Max(append(returnedRounds, 0)))
			if truncation := processes[index].GetTruncation(); truncation != nil {
				require.NotContains(t, acknowledged, *truncation)
			}
		case 4:
			acknowledge(processes[index])
		case 5:
			time.Sleep(time.Second)
		default:
			requireLatestRound(t, processes[index], network.lastRound)
			returnedRounds = append(returnedRounds, network.lastRound)
		}
	}

	last := network.openClient(t, options)
	requireLatestRound(t, last, network.lastRound)
	acknowledge(last)
	for _, round := range returnedRounds {
		if network.Rounds[round] == nil {
			droppedCount++
			require.True(t, slices.ContainsFunc(acknowledged, func(e client.TruncatedError) bool {
				return e.BaseRound < round && round <= e.LostRound && e.Restart > round
			}), "round %d is in none of %v", round, acknowledged)
		}
	}
	return droppedCount
}

func TestSaveKeepsTheUnprovenCheckpointOfAnotherProcess(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, branch := newOptionsWithCheckpoint(t, newNetwork(3)), newBranch(4, 5, 6, 7, 8, 9)
		options.OnCheckpointError = func(error) {}
		host := newMemoryHost(branch)
		oracle := newMemoryClient(t, branch, options, host.overrideProofs(host.refuseUntil(time.Now().Add(time.Minute))))
		saveCheckpoint(t, newNetwork(5), options.CheckpointFile)
		requireLatestRound(t, oracle, 9)

		time.Sleep(3 * time.Minute)
		requireFork(t, branch, oracle.CompleteForkChecks(t.Context()))
	})
}

func TestTruncationIsFoundAtAGatewayThatStartedAfterTheRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, options := newRestartedNetwork(true), newOptionsWithCheckpoint(t, newNetwork(8))
		options.OnTruncation = func(*client.TruncatedError) {}
		host := newMemoryHost(network).overridePath("/v1/rounds/8", refuseAsPruned)
		host = host.overridePath("/v1/restarts", func(*http.Request) (*http.Response, error) {
			return newJSONResponse(http.StatusOK, map[string]any{"restarts": []any{chain.NewCertifiedHeader(network.Rounds[10])}})
		})
		oracle := newMemoryClient(t, network, options, host)
		requireLatestRound(t, oracle, 13)
		require.Equal(t, &client.TruncatedError{BaseRound: 5, Restart: 10, LostRound: 8}, oracle.GetTruncation())
	})
}

func TestAuditRefusesADroppedRoundAndAcceptsAnOrphanAfterAHandover(t *testing.T) {
	t.Parallel()
	before, network, ctx := newNetwork(8), newRestartedNetwork(true), newContext(t)
	network.HandOver(4, chaintest.NewPairs(3))
	node := startNode(t, network)
	require.NoError(t, node.Store.PutOrphan(before.Rounds[6], before.Transcripts[6]))
	exportBundle := func(ctx context.Context, network *apitest.Network, round uint64) *client.Bundle {
		bundle, err := newClient(t, network, client.Options{}, startNode(t, network).URL).ExportBundle(ctx, round)
		require.NoError(t, err)
		return bundle
	}
	current := newRestartedNetwork(true)
	online := client.Options{Genesis: network.Genesis, Now: current.Now, Endpoints: []string{startNode(t, current).URL}}
	offline := newOptionsWithCheckpoint(t, current)
	offline.Genesis, offline.Now = network.Genesis, current.Now

	_, err := client.AuditBundle(online, exportBundle(ctx, before, 4))
	require.NoError(t, err)
	dropped := exportBundle(ctx, before, 6)
	_, onlineErr := client.AuditBundle(online, dropped)
	require.ErrorContains(t, onlineErr, "not in the chain after restart 10")
	_, offlineErr := client.AuditBundle(offline, dropped)
	require.ErrorContains(t, offlineErr, "--url")
	require.False(t, errors.Is(onlineErr, client.ErrFork) || errors.Is(offlineErr, client.ErrFork))

	orphan, err := newClient(t, network, client.Options{}, node.URL).ExportOrphan(ctx, 6)
	require.NoError(t, err)
	options := newOptionsWithCheckpoint(t, network)
	options.Genesis, options.Now, options.Endpoints = network.Genesis, network.Now, []string{node.URL}
	audit, err := client.AuditBundle(options, orphan)
	require.NoError(t, err)
	require.True(t, audit.IsOrphan && audit.HasRetiredSigners)
}

// The reader's chain has rounds 3 to 6. The served one continues a restart from round 2, which the reader's chain had abandoned.
func TestRestartFromAnAbandonedIncarnationReportsTheRoundsThatItHadDropped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options, served := newOptionsWithCheckpoint(t, buildChain("rrrr").AddRestart(40, true)), buildChain("R").AddRestart(60, true)
		options.OnTruncation = func(*client.TruncatedError) {}
		oracle := newMemoryClient(t, served, options, newMemoryHost(served))
		requireLatestRound(t, oracle, 64)
		require.Equal(t, &client.TruncatedError{BaseRound: 2, Restart: 60, LostRound: 44}, oracle.GetTruncation())

		require.NoError(t, oracle.AcknowledgeTruncation(60))
		subscription := oracle.Subscribe(t.Context(), 1)
		defer subscription.Close()
		requireRoundsFrom(t, served, subscription, 1)
	})
}

// Both chains contain restart 20, which only a process that has followed it can know.
func TestTruncationEndsAtARestartThatTheClientHasFollowed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		followed, served := buildChain("rRr").AddRestart(40, true), buildChain("rRr").AddRestart(60, true)
		current := newMemoryHost(followed)
		options := newOptionsWithCheckpoint(t, buildChain("rR"))
		options.OnTruncation = func(*client.TruncatedError) {}
		oracle := newMemoryClient(t, served, options, func(r *http.Request) (*http.Response, error) { return current(r) })
		requireAuthenticPrice(t, followed, oracle, pastReads["round"], 44)
		current = newMemoryHost(served)
		requireLatestRound(t, oracle, 64)
		require.Equal(t, &client.TruncatedError{BaseRound: 21, Restart: 60, LostRound: 44}, oracle.GetTruncation())
	})
}
