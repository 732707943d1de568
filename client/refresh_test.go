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

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// pruneBefore refuses the requests for rounds before firstRound.
func (h memoryHost) pruneBefore(firstRound uint64) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		round, _ := strconv.ParseUint(path.Base(request.URL.Path), 10, 64)
		if round = max(round, parseParameter(request, "from")); round > 0 && round < firstRound {
			refusal := &schema.Error{Code: schema.CodePruned, NextRound: firstRound}
			return newJSONResponse(http.StatusGone, schema.ErrorResponse{Error: refusal})
		}
		return h(request)
	}
}

// refuseUntil refuses every request before endTime.
func (h memoryHost) refuseUntil(endTime time.Time) memoryHost {
	return h.overrideUntil(endTime, refuseRequest)
}

// overrideUntil passes every request before endTime to override.
func (h memoryHost) overrideUntil(endTime time.Time, override memoryHost) memoryHost {
	return func(request *http.Request) (*http.Response, error) {
		if time.Now().Before(endTime) {
			return override(request)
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

func TestStaleAnswerDoesNotDelayTheNextRefresh(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	for latency, serveOutage := range map[time.Duration]memoryHost{
		10 * time.Millisecond: refuseRequest, time.Second: refuseRequest, 20 * time.Millisecond: hangRequest,
	} {
		synctest.Test(t, func(t *testing.T) {
			outageEnd := time.Now().Add(10 * time.Second)
			recovering := honest.addLatency(latency).overrideUntil(outageEnd, serveOutage)
			oracle := newMemoryClient(t, network, client.Options{}, forged, recovering)
			_ = retryFirstRound(t, oracle, 1)
			time.Sleep(time.Until(outageEnd))
			_, err := oracle.GetPriceAt(t.Context(), "BTC-USD", 1)
			require.ErrorIs(t, err, client.ErrFork, latency)
		})
	}
}

func TestKnownHungRefreshOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	network, _ := newRotatedNetwork(t)
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(7 * time.Second)
		oracle := newMemoryClient(t, network, client.Options{}, forged, honest.overrideUntil(outageEnd, hangRequest))
		for range 2 {
			_, _ = oracle.GetPriceAt(t.Context(), "BTC-USD", 1)
		}
		time.Sleep(time.Until(outageEnd))
		var violation error
		if retryFirstRound(t, oracle, 1) == nil {
			violation = errors.New("the forged round 1 is returned after the honest endpoint's outage")
		}
		knownbug.ExpectFailure(t, "CL131", violation)
		time.Sleep(client.DefaultRequestTimeout)
		require.ErrorIs(t, retryFirstRound(t, oracle, 1), client.ErrFork)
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

func TestHashLinksSpanEndpoints(t *testing.T) {
	t.Parallel()
	network := newNetwork(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	oldest, current := newHostUpToRound(network, 6), newMemoryHost(network)
	for layout, hosts := range map[string][]memoryHost{
		"overlapping": {oldest, current.pruneBefore(4)},
		"adjacent":    {current.pruneBefore(7), oldest},
		"three parts": {oldest, newHostUpToRound(network, 9).pruneBefore(5), current.pruneBefore(9)},
	} {
		for name, read := range pastReads {
			synctest.Test(t, func(t *testing.T) {
				price, err := read(t.Context(), newMemoryClient(t, network, client.Options{}, hosts...), network.Rounds[1])
				require.NoError(t, err, "%s, %s", layout, name)
				require.Equal(t, network.Rounds[1].Results[0].Price.Value(), price.Value)
			})
		}
	}
}

func TestHashLinksOfAnotherEndpointAdmitNoForgedRound(t *testing.T) {
	t.Parallel()
	network, options := newRotatedNetwork(t)
	forged, pruned := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network).pruneBefore(2)
	for name, read := range pastReads {
		synctest.Test(t, func(t *testing.T) {
			_, err := read(t.Context(), newMemoryClient(t, network, options, forged, pruned), network.Rounds[1])
			if name == "subscription" {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			} else {
				require.ErrorIs(t, err, client.ErrUnverifiable, name)
			}
		})
	}
}

func TestSubscriptionSpansNodesWithPartsOfARetiredTerm(t *testing.T) {
	t.Parallel()
	network, ctx := newNetwork(20), newContext(t)
	oldest := startNode(t, network)
	network.AddRounds(10)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	current := network.StartNode(t, apitest.NodeOptions{FirstRound: 15})
	subscription := newClient(t, network, client.Options{}, oldest.URL, current.URL).Subscribe(ctx, 1)
	defer subscription.Close()
	for lastRound := uint64(0); lastRound < 200; {
		batch, err := subscription.NextBatch(ctx)
		require.NoError(t, err)
		for _, snapshot := range batch {
			require.Equal(t, lastRound, snapshot.Header.PreviousRound)
			lastRound = snapshot.Header.Round
		}
	}
}

// One backend of the endpoint serves the read, and another one, which is behind, gets the postponed check of round 5.
func TestEndpointWithALaterRoundIsNotBehindAPostponedCheck(t *testing.T) {
	t.Parallel()
	branch := newBranch(4, 5, 6, 7, 8)
	for _, code := range []string{schema.CodeNotPublished, schema.CodeSyncing} {
		host := newMemoryHost(branch).overridePath("/v1/rounds/5", func(*http.Request) (*http.Response, error) { return newRefusal(code) })
		synctest.Test(t, func(t *testing.T) {
			resumeClient := func() *client.Client { return newMemoryClient(t, branch, newOptionsOnAnotherBranch(t, branch), host) }
			for name, read := range pastReads {
				_, err := read(t.Context(), resumeClient(), branch.Rounds[7])
				require.Error(t, err, name)
				require.NotErrorIs(t, err, client.ErrNotPublished, name)
			}
			_, err := resumeClient().GetRounds(t.Context(), 4, 3)
			require.ErrorIs(t, err, client.ErrUnavailable, "the range ends after round 5")

			oracle := resumeClient()
			requireLatestRound(t, oracle, 8)
			_, err = oracle.GetRound(t.Context(), 4)
			require.ErrorIs(t, err, client.ErrUnavailable, "the endpoint has shown round 8")
		})
	}
}

func TestCachedRoundNeedsHashLinksOnceItsCommitteeHasRetired(t *testing.T) {
	t.Parallel()
	network := newNetwork(5)
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 100})
	forged, honest := newMemoryHost(newForgedFirstTerm()), newMemoryHost(network)
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		host := honest.overrideUntil(outageEnd, newHostUpToRound(network, 5).overridePath("/v1/rounds", forged))
		oracle := newMemoryClient(t, network, client.Options{}, host)
		_ = retryFirstRound(t, oracle, 1)
		time.Sleep(time.Until(outageEnd))
		requireLatestRound(t, oracle, 100)
		_, err := oracle.GetRound(t.Context(), 1)
		require.ErrorIs(t, err, client.ErrFork)
	})
}

func TestLinkedCachedRoundNeedsNoRefresh(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		outageTime := time.Now().Add(time.Minute)
		oracle := newMemoryClient(t, network, client.Options{}, memoryHost(hangRequest).overrideUntil(outageTime, newMemoryHost(network)))
		_, err := oracle.GetRound(t.Context(), 1)
		require.NoError(t, err)

		time.Sleep(time.Until(outageTime))
		network.AdvanceClock(time.Hour)
		require.NoError(t, retryFirstRound(t, oracle, 1))
		require.Zero(t, time.Since(outageTime))
	})
}

// The keys of the first two committees have leaked, and the checkpoint is in the term of the second.
func TestHashLinksFromAStaleCheckpointEndWithItsCommittee(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(1), newForgedFirstTerm()
	for _, branch := range []*apitest.Network{network, forged} {
		branch.AddRounds(4)
		branch.HandOver(4, chaintest.NewPairs(3))
		branch.AddRounds(5)
	}
	options := newOptionsWithCheckpoint(t, network)
	liar := newMemoryHost(network).overridePath("/v1/rounds", newMemoryHost(forged))
	for round := range forged.Tip.Header.Round {
		liar = liar.overridePath("/v1/rounds/"+strconv.FormatUint(round, 10), newMemoryHost(forged))
	}
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 200})
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(10 * time.Second)
		honest := newMemoryHost(network)
		oracle := newMemoryClient(t, network, options, honest.forgeFirstAnswer(forged).overrideUntil(outageEnd, liar))
		require.NoError(t, retryFirstRound(t, oracle, 1))
		time.Sleep(time.Until(outageEnd))
		requireLatestRound(t, oracle, 200)
		_, err := oracle.GetRound(t.Context(), 3)
		require.ErrorIs(t, err, client.ErrUnverifiable)
	})
}

func TestReadsOfALinkedCachedRoundAdvanceAnAgingCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(5)
		network.HandOver(4, chaintest.NewPairs(3))
		network.AddRound(chaintest.Options{Round: 100})
		host := func(request *http.Request) (*http.Response, error) { return newMemoryHost(network)(request) }
		oracle := newMemoryClient(t, network, client.Options{MaxCheckpointAge: time.Hour}, host)
		require.NoError(t, retryFirstRound(t, oracle, 1))
		synctest.Wait()

		network.AddRound(chaintest.Options{Round: 2000})
		require.NoError(t, retryFirstRound(t, oracle, 1))
		synctest.Wait()
		require.EqualValues(t, 2000, oracle.Checkpoint().Header.Round)
	})
}
