package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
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

// The first process misses the honest endpoint, and saves a round of the retired keys.
func TestLaterProcessRepeatsAMissedCrossCheck(t *testing.T) {
	t.Parallel()
	for name, firstMemberIDs := range map[string][]int{"no handover": nil, "handover to other keys": {100}} {
		for _, pause := range []uint64{1, 100} {
			t.Run(fmt.Sprint(name, ", ", pause, " s later"), func(t *testing.T) {
				runEach(t, latestReads, func(t *testing.T, read latestRead) {
					network, forged := newNetwork(3), newHandoverBranch(4, firstMemberIDs...)
					options := newOptionsWithCheckpoint(t, network)
					network.HandOver(4, chaintest.NewPairs(3))
					addRound := func(round uint64) {
						network.AddRound(chaintest.Options{Round: round})
						forged.AddRound(chaintest.Options{Round: round})
					}
					// The second process misses the honest endpoint too.
					for _, round := range []uint64{200, 201} {
						addRound(round)
						oracle := newMemoryClient(t, network, options, newMemoryHost(forged), refuseRequest)
						requireLatestRound(t, oracle, round)
						require.NoError(t, oracle.Close())
					}
					addRound(201 + pause)
					_, err := read(t, newMemoryClient(t, network, options, newMemoryHost(forged), newMemoryHost(network)))
					require.ErrorIs(t, err, client.ErrFork)
				})
			})
		}
	}
}

func TestConfirmedCheckpointNeedsNoFurtherCrossCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(3)
		options := newOptionsWithCheckpoint(t, network)
		network.AddRound(chaintest.Options{Round: 200})
		for _, test := range []struct {
			isHung       bool
			expectedWait time.Duration
		}{{true, 985 * time.Millisecond}, {true, client.DefaultHedgeDelay}, {false, 0}, {true, 0}} {
			start, hosts := time.Now(), []memoryHost{newMemoryHost(network), newMemoryHost(network)}
			if test.isHung {
				hosts[1] = hangRequest
			}
			oracle := newMemoryClient(t, network, options, hosts...)
			requireLatestRound(t, oracle, network.Tip.Header.Round)
			require.Equal(t, test.expectedWait, time.Since(start))
			require.NoError(t, oracle.Close())
			network.AddRounds(1)
		}
	})
}

// An outage has used up the refresh of the stale checkpoint, and the only endpoint is honest.
func TestRetiredKeysCannotForgeARoundFromAnotherChannel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, forged := newNetwork(3), newBranch(200)
		options, outageEnd := newOptionsWithCheckpoint(t, network), time.Now().Add(10*time.Second)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 200})
		oracle := newMemoryClient(t, network, options, newMemoryHost(network).refuseUntil(outageEnd))
		_, err := oracle.GetRound(t.Context(), 200)
		require.ErrorIs(t, err, client.ErrUnavailable)
		time.Sleep(time.Until(outageEnd))
		require.ErrorIs(t, verifyRoundJSON(t, oracle, forged.Rounds[200]), client.ErrUnverifiable)
		requireLatestRound(t, oracle, 200)
	})
}

// The keys of the checkpoint's committee name the current committee, which is its second successor.
func TestRivalHandoverRaisesTheAlarmInsteadOfStallingReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(3)
		options := newOptionsWithCheckpoint(t, network)
		rival := cloneRound(t, network.HandOver(4, chaintest.NewPairs(3)))
		network.HandOver(8, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 200})
		rival.Header.NextCommitteeHash = network.Tip.Committee.Hash()
		rival.Certificate = network.Certify(&rival.Header, chain.Finalize, 3)
		forging := memoryChain{[]*chain.Round{rival}, network.Committees}.serveRequest
		_, err := newMemoryClient(t, network, options, newMemoryHost(network), forging).GetLatestRound(t.Context())
		requireFork(t, network, err)
	})
}

// The retired keys sign only a restart, whose base hands over to other keys.
func TestUncertifiedHandoverDoesNotEvadeTheCrossCheck(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(3), newBranch(4)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	handover := forged.HandOver(100, chaintest.NewPairs(3))
	handover.Certificate = forged.Restart(100)
	forged.Tip.Incarnation = 0
	forged.AddRound(chaintest.Options{Round: 200})
	runEach(t, latestReads, func(t *testing.T, read latestRead) {
		options := newOptionsWithCheckpoint(t, newNetwork(3))
		_, err := read(t, newMemoryClient(t, network, options, newMemoryHost(forged), newMemoryHost(network)))
		require.ErrorIs(t, err, client.ErrFork)
	})
}

// The genesis file has expired, so the parent is the only root of trust. It is stale, and two handovers old.
func TestSubscriptionAfterAnOldParentPassesTheCrossCheck(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	parent := network.AddRound(chaintest.Options{Round: 1000}).Header
	for _, firstMemberID := range []int{4, 8} {
		network.HandOver(firstMemberID, chaintest.NewPairs(3))
		network.AddRounds(20)
	}
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{MaxCheckpointAge: 5 * time.Minute},
			newMemoryHost(network), newMemoryHost(network))
		subscription := oracle.SubscribeAfter(t.Context(), &parent)
		defer subscription.Close()
		requireRoundsFrom(t, network, subscription, 1001)
	})
}

// The cross-check waits for 2.5 s, which is longer than each caller does.
func TestShortDeadlinesReadTheLatestRoundBesideAHungEndpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	network.AddRound(chaintest.Options{Round: 3600})
	synctest.Test(t, func(t *testing.T) {
		oracle := newMemoryClient(t, network, client.Options{}, newMemoryHost(network), hangRequest)
		var err error
		for range 4 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = oracle.GetPrice(ctx, "BTC-USD")
			cancel()
		}
		require.NoError(t, err)
	})
}

// A deadline of the caller says nothing about the honest endpoint, which needs over a HedgeDelay.
func TestShortDeadlineDoesNotShortenTheNextCrossCheck(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(3), newBranch(4, 599, 600)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 600})
	synctest.Test(t, func(t *testing.T) {
		forging := newMemoryHost(forged).overridePath("/v1/rounds", func(*http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			writeRounds(recorder, forged.Rounds[4])
			return recorder.Result(), nil
		})
		oracle := newMemoryClient(t, network, newOptionsWithCheckpoint(t, newNetwork(3)), forging,
			newMemoryHost(network).addLatency(700*time.Millisecond))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := oracle.GetRoundAtTime(ctx, getTime(1500))
		require.Error(t, err)
		snapshot, err := oracle.GetLatestRound(t.Context())
		require.NoError(t, err)
		require.Equal(t, *network.Tip.Header, snapshot.Header)
	})
}
