package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// findForgedHeader returns an error if header is not that of its round in network.
func findForgedHeader(network *apitest.Network, header *chain.Header) error {
	if authentic := network.Rounds[header.Round]; authentic == nil || authentic.Header.Hash() != header.Hash() {
		return fmt.Errorf("the client has accepted round %d of another branch", header.Round)
	}
	return nil
}

// newFormat1Fork returns two chains of format 1 that share rounds 1 to 3, and end with round 8.
func newFormat1Fork() (network, branch *apitest.Network) {
	network, branch = newFormat1Network(8), newFormat1Network(3)
	for range 5 {
		branch.AddRound(newConstantPrices(chain.MinPrice))
	}
	return network, branch
}

// The checkpoint is 197 s old, so the client waits 985 ms for the honest endpoint.
func TestKnownRetiredKeysForgeTheLatestPriceBesideASlowEndpoint(t *testing.T) {
	t.Parallel()
	const honestLatency = 1500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		network, forged := newNetwork(3), newBranch(4, 200)
		options := newOptionsWithCheckpoint(t, network)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 200})
		oracle := newMemoryClient(t, network, options, newMemoryHost(forged), newMemoryHost(network).addLatency(honestLatency))
		snapshot, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "CL120", findForgedHeader(network, &snapshot.Header))

		start := time.Now()
		for ; err == nil && time.Since(start) < time.Minute; _, err = oracle.GetLatestRound(t.Context()) {
			time.Sleep(network.Genesis.Period())
			synctest.Wait()
		}
		require.ErrorIs(t, err, client.ErrFork)
		knownbug.ExpectAtMost(t, "CL120", "the time until the fork alarm", time.Since(start), 10*time.Second)
	})
}

// The keys sign their branch after the handover, and the client's checkpoint precedes that.
func TestKnownRetiredKeysStopAClientWithAnOlderCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, forged := newNetwork(3), newHandoverBranch(4, 100)
		options := newOptionsWithCheckpoint(t, network)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 200})
		forged.AddRound(chaintest.Options{Round: 200})
		_, err := newMemoryClient(t, network, options, newMemoryHost(network), newMemoryHost(forged)).GetLatestRound(t.Context())
		knownbug.ExpectFailure(t, "KP11", err)
		requireFork(t, network, err)
	})
}

// The endpoint of the other branch refuses the request for the checkpoint's round, until its outage ends.
func TestKnownOtherBranchOfFormat1ServesItsLatestRound(t *testing.T) {
	t.Parallel()
	network, branch := newFormat1Fork()
	synctest.Test(t, func(t *testing.T) {
		host := newOldReleaseHost(branch)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newFormat1Network(5)),
			host.omitAttachedProofs().overridePath("/v1/rounds/5", refuseRequest))
		snapshot, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "KE15", findForgedHeader(network, &snapshot.Header))
		require.Equal(t, branch.Tip.Header.Hash(), snapshot.Header.Hash(), "the round has a quorum's certificate")
	})
}

// A proxy answers the request for the checkpoint's round from the trusted branch, and all others from the other branch.
func TestKnownProxyHidesTheOtherBranchOfFormat1(t *testing.T) {
	t.Parallel()
	network, branch := newFormat1Fork()
	synctest.Test(t, func(t *testing.T) {
		proxy := newOldReleaseHost(branch).overridePath("/v1/rounds/5", newOldReleaseHost(network))
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newFormat1Network(5)), proxy)
		snapshot, err := oracle.GetRound(t.Context(), 8)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "CL70", findForgedHeader(network, &snapshot.Header))
		require.Equal(t, branch.Tip.Header.Hash(), snapshot.Header.Hash(), "the round has a quorum's certificate")
	})
}

func TestKnownRetiredKeysForgeABundleOfFormat1(t *testing.T) {
	t.Parallel()
	network, forged := newFormat1Network(1), newFormat1Network(0)
	forged.AddRound(newConstantPrices(chain.MinPrice))
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	bundle, err := newClient(t, forged, client.Options{}, startNode(t, forged).URL).ExportBundle(newContext(t), 1)
	require.NoError(t, err)

	audit, err := client.AuditBundle(client.Options{Genesis: network.Genesis, Now: network.Now}, bundle)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "KE18", findForgedHeader(network, &audit.Header))

	network.IsFormat1 = false
	network.AddRounds(3)
	options := newOptionsWithCheckpoint(t, network)
	options.Genesis, options.Now = network.Genesis, network.Now
	_, err = client.AuditBundle(options, bundle)
	require.ErrorIs(t, err, client.ErrUnverifiable, "a checkpoint of format 2 refuses the bundle")
}
