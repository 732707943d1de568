package client_test

import (
	"net/http"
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

// The checkpoint is round 3, the handover is round 8, and the retired keys certify fresh rounds from round 200 on.
func TestRetiredKeysCannotForgeTheLatestPriceBesideAnHonestEndpoint(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{0, 600 * time.Millisecond} {
		runEach(t, latestReads, func(t *testing.T, read latestRead) {
			network, forged := newNetwork(3), newBranch(4, 200)
			options := newOptionsWithCheckpoint(t, network)
			network.HandOver(4, chaintest.NewPairs(3))
			network.AddRound(chaintest.Options{Round: 200})
			var forging, honest atomic.Pointer[memoryHost]
			oracle := newMemoryClient(t, network, options,
				func(request *http.Request) (*http.Response, error) { return (*forging.Load())(request) },
				func(request *http.Request) (*http.Response, error) {
					return honest.Load().addLatency(latency)(request)
				})
			for range 100 {
				forging.Store(new(newMemoryHost(forged)))
				honest.Store(new(newMemoryHost(network)))
				snapshot, err := read(t, oracle)
				require.NoError(t, err)
				require.Equal(t, *network.Tip.Header, snapshot.Header)
				network.AddRounds(1)
				forged.AddRound(newConstantPrices(chain.MinPrice))
				time.Sleep(network.Genesis.Period())
			}
		})
	}
}

// The checkpoint is fresh, but shows that its committee was about to retire.
func TestCommitteeCannotIgnoreItsHandoverBesideAnHonestEndpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, forged := newNetwork(0), newNetwork(0)
		for _, branch := range []*apitest.Network{network, forged} {
			branch.AddRound(chaintest.Options{Approve: branch.NewCommittee(4, 4, chaintest.NewPairs(3))})
		}
		options := newOptionsWithCheckpoint(t, network)
		for range 6 {
			network.AddRounds(1)
			forged.AddRound(chaintest.Options{IsHandoverRefused: true})
		}
		snapshot, err := newMemoryClient(t, network, options, newMemoryHost(forged), newMemoryHost(network)).GetLatestRound(t.Context())
		require.NoError(t, err)
		require.Equal(t, *network.Tip.Header, snapshot.Header)
	})
}

// The retired keys end a forged term with a handover to the real successor.
func TestForgedHandoverToTheRealSuccessorProvesNoHistory(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged := newForgedFirstTerm()
	require.Equal(t, network.Tip.Committee.Hash(), forged.HandOver(4, chaintest.NewPairs(3)).Header.NextCommitteeHash)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		requireAuthenticPrice(t, network, newMemoryClient(t, network, client.Options{}, newMemoryHost(forged), newMemoryHost(network)),
			read, 1)
	})
}

func TestStaleCheckpointHidesNoRetirement(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newForgedFirstTerm(), newMemoryHost(network)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		requireAuthenticPrice(t, network, newMemoryClient(t, network, client.Options{}, newMemoryHost(forged), honest), read, 1)
	})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(forged), honest)
		subscription := oracle.SubscribeAfter(t.Context(), network.Genesis.Header())
		defer subscription.Close()
		requireRoundsFrom(t, network, subscription, 1)
	})
	require.ErrorIs(t, verifyRoundJSON(t, newMemoryClient(t, network, client.Options{}, honest), forged.Rounds[1]), client.ErrUnverifiable)
}

func TestOutageOfEveryEndpointAdmitsNoRetiredKeysAfterwards(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	runEach(t, pastReads, func(t *testing.T, read pastRead) {
		outageEnd := time.Now().Add(10 * time.Second)
		oracle := newMemoryClient(t, network, client.Options{}, forged.refuseUntil(outageEnd), honest.refuseUntil(outageEnd))
		require.Error(t, retryFirstRound(t, oracle, 1))
		time.Sleep(time.Until(outageEnd))
		requireAuthenticPrice(t, network, oracle, read, 1)
	})
}

// No client can tell the forged round from a halted network during the outage. Its first read afterwards must.
func TestHonestEndpointExposesRetiredKeysAfterItsOutage(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	for latency, serveOutage := range map[time.Duration]memoryHost{
		10 * time.Millisecond: refuseRequest, time.Second: refuseRequest, 20 * time.Millisecond: hangRequest, 0: hangRequest,
	} {
		for _, outage := range []time.Duration{7 * time.Second, 10 * time.Second} {
			runEach(t, pastReads, func(t *testing.T, read pastRead) {
				outageEnd := time.Now().Add(outage)
				oracle := newMemoryClient(t, network, client.Options{}, forged,
					honest.addLatency(latency).overrideUntil(outageEnd, serveOutage))
				require.NoError(t, retryFirstRound(t, oracle, 2))
				time.Sleep(time.Until(outageEnd))
				_, err := read(t.Context(), oracle, network.Rounds[1])
				require.ErrorIs(t, err, client.ErrFork, "latency %s, outage %s", latency, outage)
			})
		}
	}
}

// The forged chain is fresh and ahead, and its endpoint withholds the proofs that would expose it.
func TestRetiredKeysDoNotKeepAClientAfterAnOutageOfTheHonestEndpoint(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(3), newBranch(4, 5, 6, 7, 8, 9, 10, 11, 12, 205)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	runEach(t, map[string]memoryHost{"refused": refuseRequest, "hung": hangRequest}, func(t *testing.T, serveOutage memoryHost) {
		outageEnd := time.Now().Add(time.Minute)
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(3)),
			newMemoryHost(forged).overrideProofs(refuseRequest), newMemoryHost(network).overrideUntil(outageEnd, serveOutage))
		snapshot, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Until(outageEnd) + time.Second)
		synctest.Wait()
		requireFork(t, network, snapshot.CheckAge())
	})
}

func TestLaterCommitteeExposesAForgedCachedRound(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		oracle := newMemoryClient(t, network, client.Options{},
			newMemoryHost(network).overrideUntil(outageEnd, newMemoryHost(newForgedFirstTerm())))
		require.NoError(t, retryFirstRound(t, oracle, 1))
		time.Sleep(time.Until(outageEnd))
		_, err := oracle.GetLatestRound(t.Context())
		require.ErrorIs(t, err, client.ErrFork)
		_, err = oracle.GetRound(t.Context(), 1)
		require.ErrorIs(t, err, client.ErrFork)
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
